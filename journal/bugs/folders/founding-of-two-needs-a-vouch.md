# An interrupted founding of two regions needed `vouch`

**Found by** the simulation (seed 5001775 at f5ee5904), and traced by a model. Another, testing foundings, then showed it on real processes.

**How it showed.** One region's nodes restart after it has started a shard, and before the other has recovered. Repeating `homestead found` then times out. Status asks for `homestead vouch`, after which it finishes. The cluster has no data yet.

On real processes it takes only a kill of all nodes as the first cells recover, and a start on the same folders. Two of four kills at random moments of a founding showed it. With a reboot, or with three regions, six of six foundings finished. Status first says to repeat the order, and that volumes may not be mounted. It offers `vouch` only as an alternative.

**Cause.** A cell that has never recovered looks as if its folders were missing. With two regions, those may hold the only record that the other has served elsewhere, so it recovers from no cell that went on by its marks (`lane/endorsement.go`).

**Fix.** While the founding is unfinished, a cell that waits for that reason and has no entry records a doubt. The shard is then vacant, as [after a power cut](founding-outran-a-region.md), and the repeated order starts it. A doubt can only make a cell wait for more, so no rule about folders is weaker.

**Tests.** `TestARepeatedFoundingOfTwoRegionsNeedsNoVouch` and `operator/killed_founding_cannot_be_repeated.py`.
