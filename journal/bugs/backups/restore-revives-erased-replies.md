# A whole restore served an erased user's replies again

**Found by** a model, testing the operator's tools, with `test/faults/restore/restore_revives_erased_replies.py`.

**The problem.** A tag was erased twice, and copied before the second purge. After a restore, a `ONCE` id from between the erasures gave its stored reply.

**The cause.** Such a copy has both erasures' markers, and a load kept the first.

**The fix.** A later marker replaces an earlier one. And erased replies are taken out before they are sent, so they never reach the new cluster.

**Test.** `TestALoadRevivesNoErasedReply`.
