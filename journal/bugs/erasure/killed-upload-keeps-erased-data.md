# A killed upload kept erased data in the bucket

**Found by** a model, testing the store, with `test/faults/storage/killed_upload_keeps_erased_data.py`.

**The problem.** A node was killed while it copied history to a `file://` bucket. Users who were erased later stayed there, while `homestead_purges_due` was zero.

**The cause.** A folder's object is written under a temporary name. The sweep deleted only names of objects.

**The fix.** A temporary file counts as its object. So it is deleted unless that upload is under way, and before a purge counts as done.

**Test.** `TestASweepDeletesWhatAKilledUploadLeft`.
