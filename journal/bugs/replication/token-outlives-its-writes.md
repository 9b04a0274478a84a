# A token for lost writes passed once the lane had grown

**Found by** a model, reading the manual, which said so. After every region was restored from a backup, or two lost their data together, a token could name writes that were gone. It got `BADTOKEN` only while its lane was shorter than it said. Then its session was answered without those writes.

**Cause.** A token held bare positions.

**Fix.** Each position comes with a *mark*: 10 bits that count its epoch's leaps, and 22 of a hash of its epoch and term (`lane/ancestry.go`). A local read and a home both hold the token against every lane that they have applied that far. A lane in which the sender alone finds it wrong keeps the wrong mark, so no later answer hides the loss.

Entries up to format 4 have the mark zero, which is also what v0.5.0's tokens have. So those pass for as long as their positions hold that release's entries, and no longer.

Another model found that such a token passed again once its user had moved, while the old lane stayed shorter than it said. A call waits only for its partition's lane. Waiting for the others would refuse a traveller wherever any lane lags. But a recovery's epoch leaps, so a mark from before the leap cannot belong beyond it, and is refused at once.

**A wrong guess** had kept this open: that two recoveries from one backup may give different entries the same points. Their epochs are the same, but each forms new generations, whose terms have 30 random bits. The test restores twice.

**Cost.** Four bytes for each lane of each shard in a token. One user's takes about 70 characters instead of 50, and a token holds about 17 shards instead of 25.

**What that left.** A token that is used on one shard drops its entries for others after 3 s, and what it has dropped cannot be checked. 1,024 bytes cannot name the histories of 1,024 shards, which are lost and recovered each by itself. And if one backup is restored twice, the second history's epochs leap no further than the first's, so a moved user's token from the first passes until the lane has grown.

**The second fix** needs no token to name every shard.

- The key is derived from the founding, so a restored or new cluster refuses all earlier tokens. Foundings from before format 6 keep their key.
- A token carries the date on which its session began. A recovery that may have gone on without confirmed writes commits its own date, every letter passes that on, and the shard refuses older sessions (`lane/rollback.go`). An order that cannot have lost a write, as for one dead node, sets no date.

The date has the form of an entry for a shard that cannot exist. That costs 19 characters, where a new version of token would have cost 8. But gateways may stay a release behind after the format has risen, and v0.6.0 refuses any other version. A count of orders would have needed no clock, but shards are given up each by itself, so they share no count.

The simulation found a slip in the first draft: a home skipped the check for a token that names nothing in its shard, which is the very case.

**Tests.** `TestATokenForLostWritesIsRefusedOnceTheLaneHasGrown`, `TestATokenForLostWritesIsRefusedOnceItsUserHasMoved`, `TestEachPositionKeepsItsMark`, `TestAnOrderThatGivesUpDataEndsEveryOlderSession`, `TestATokenRemembersWhenItsSessionBegan`, `TestTheManualsRestore`, and `replication/lost_token_passes_after_a_move.py`.
