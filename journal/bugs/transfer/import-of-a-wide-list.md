# An import could not compare a list of large elements

**Found by** a model, testing import and export.

**How it showed.** 700 elements of 100 kB passed the check, and every comparison failed on the limit of a reply.

**Cause.** The reader always asked for 1,000 members.

**Fix.** It asks for fewer when a reply is too large, for the limit or for the link.

**Cost.** None.

**Test.** `TestAnImportFinishesWhatPassesItsCheck`, and `test/faults/import/import_of_a_wide_list_fails.py`.
