# A silent bucket could hang a restore or a copy

**Found by** a model, reading the code of backups. Another showed it, with `test/faults/restore/stalled_upload_stops_all_copies.py` and `cut_reply_leaves_a_gap.py`.

**The problem and its cause.** Only some callers set a deadline. A connection that stalled in the middle of an object, or a shared folder whose server was away, held the others for ever. A connection that broke there was taken for an object that is cut short, and so for damage.

**The fix.** Every bucket that is opened by its URL gives up on a call that has moved no data for 30 seconds. A fixed deadline would have had to allow for 256 MiB on a slow link. A broken reply is an ordinary error.

**Test.** `TestACallFailsOnceItStallsButNotForBeingSlow`.
