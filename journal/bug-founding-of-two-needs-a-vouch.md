# An interrupted founding of two regions needs `vouch` (open)

**Found by** the simulation (seed 5001775 at f5ee5904), and traced by a model.

**How it shows.** One region's nodes restart after it has started a shard, and before the other has recovered. Repeating `homestead found` then times out. Status asks for `homestead vouch`, after which it finishes. The cluster has no data yet.

**Cause.** A cell that has never recovered looks as if its folders were missing. With two regions, those may hold the only record that the other has served elsewhere, so it recovers from no cell that went on by its marks (`lane/endorsement.go`).

**Not tried.** A cell that has resumed without any entry could record a doubt. The shard would then be vacant, as [after a power cut](bug-founding-outran-a-region.md), and the repeated order would start it.

**Test.** `TestARepeatedFoundingOfTwoRegionsNeedsNoVouch`, which is expected to fail.
