# After `HS.FENCE OFF`, each half-written user needed a restore of their own

**Found by** a model, reading the code of restores.

**The problem.** The restore that adds the missing users left these fenced. Its advice, `--replace`, would also have undone everyone else's new writes.

**The cause.** Nothing told a whole restore's fence, behind which no client has ever written, from that of a chosen user's.

**The fix.** A whole restore's fence has no pattern. Once the cluster's own is lifted, a restore of all keys takes such a user over without `--replace`.

**Sends.** A restored send may reach a receiver who is missing, as any client's write may by then. That receiver is [reported](restoring-one-user-undoes-a-debit.md), and not overwritten.

**Test.** `TestAWholeRestoreKeepsClientsAway`.
