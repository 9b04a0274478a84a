# A send under way revived an erased receiver

**Found by** a model, listing the manual's warnings.

**The problem.** A send that was made before its receiver's erasure, and ran after it, made the key anew.

**The cause.** Only restored sends were compared with the receiver's tombstone.

**The fix.** All are. One that is no later than the tombstone fails with `ERASED`, and goes back to its sender, who can refund it.

Two of the cluster's own sends must be exempt, which they were not when restored. A purge's step stores a tombstone in its receiver, so the second of two would fail. And a listing of a failure waits for as long as it fails, so erasing the cluster's stream of errors would stop all listings for good.

**The cost.** Each delivery looks for a tombstone. The two dates come from different homes. So if their clocks differ by more than a write takes, a send just after an erasure may fail, or one just before it run. A margin of two seconds would settle the second case, but fail the first sends to every tag that is used again at once.

**Tests.** `TestASendUnderWayRevivesNoErasedReceiver` and `TestPurgesThatCrossFailNoSend`.
