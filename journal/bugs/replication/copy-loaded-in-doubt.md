# A copy that was loaded in doubt did not hold its writes

**Found by** a model, listing [the fine print](../operations/fine-print.md) of the promises, and shown by a script of the simulation.

**How it showed.** Two emptied members load a copy from another region, and all lose power before the recovery ends. The regions that confirmed a write in that copy go back to old disks, with nothing to show that. The third member returns with a log that is better, and lacks the write. The two were rebuilt from it, and the shard went on without the write.

**Cause.** Logs are ranked without their provisional tails. A tail's entries are [grafted](outranked-tail.md) onto the best log, but a load cannot be: the log keeps only its last chunks, and a copy cannot replace data that is ahead in another lane.

**Fix.** A load that ends in doubt leaves each replica a *claim*, which says how far its lanes go (`lane/claim.go`). It lapses when that recovery ends, or a later one.

1. A stale member applies its log, and tells its leader of any claim, before it asks for a copy. A leader that falls short of the claim [stands aside](../storage/damaged-leader-of-stale-members.md), once (`group/claim.go`). The other two form from the claimant's log, and recover if they hear of all that the leader has. The write is served, and nobody is needed.
2. That is of no use if the third member outranks the claimant too. The leader can then commit without the claimant, and holds its rebuild back. If every region has answered and none has as much, the cell loads the claimant's data, as a damaged one [loads a stale member's](../storage/only-sound-copy-was-stale.md), and grafts what that logged afterwards. A claimant that runs v0.7.0 refuses.
3. Both fail if the third member is silent, or if the leader has applied an entry that the copy lacks. The claimant then sets its copy aside and is rebuilt, but keeps its claim, which its cell's reports carry. While two cells are in doubt, no recovery goes on until some region has as much, or the claimant is declared lost. `vouch` is refused.

A load that a member has logged and never applied makes its claim when the leader reads that member's remnants.

**Cost.** A field each in a checkpoint's lanes, `Pulse` and `Report`, in format 5. A member that returns between a load and the end of its recovery delays that by some 5 s, or by 10 s if standing aside comes to nothing. A leader that needs the claimant's vote rebuilds it a second later.

**Left.** In the third case the write is awaited, and the cluster cannot serve it from the copy. It takes the folders that confirmed it, or an operator who reads [what was set aside](../../../docs/operating/failures.md#data-that-was-given-up). Where Raft overwrites a load that no checkpoint had saved, the shard waits in the same way, and nothing is set aside. The models have no loads in doubt. To them the first step is a silent member, the second a cell that forms with all that its members have, and the third a recovery that does not move.

| Rejected | Why |
|---|---|
| Always refusing the rebuild until the recovery has heard of as much | Without the third member the leader needs the claimant in order to commit, and so to hear anything. One lost node would then hold up a recovery that has no use for the copy. |
| Ranking a log with a load first | The other may be ahead in another lane. |
| Telling of loads as the cell forms | A load may be only in a member's log. A stale member applies that anyway. |
| Standing aside alone | It needs both of the others, and would stall a cell in which each side has something more. |

**What failed.** The second step at first served 198 of 200 seeds. In the others, a new leader stood aside before it had heard that the third member outranks the claimant. It now waits for that member's answer.

**Tests.** `TestACopyThatWasLoadedInDoubtHoldsItsWrites`, `TestACellLoadsTheCopyThatOnlyItsOutrankedMemberHas`, `TestACopyThatCannotPrevailIsAwaited`, `TestAnOrderGivesUpSuchACopy`, `TestACopyThatOthersHaveTooHoldsUpNoRecovery`. `TestACopyThatCannotPrevailIsServed` is expected to fail.
