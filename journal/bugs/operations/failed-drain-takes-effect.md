# A drain reported failure, and took effect later

**Found by** a model, testing the store. With two of a region's three nodes down, `homestead drain` exited with 1: "No shard is known to have taken the order." When the nodes returned, the region was drained, and stayed so.

**Cause.** The order goes to the region's cells and [to its record in the directory](drain-ends-by-itself.md), and either is enough to drain a cell. The record can be written through another region. But the report was that of the first to fail, and said nothing of the other.

**Fix.** A drain that is in the record succeeds, and says that some shards have yet to take it. That needs format 5, as an older record has no such field. Every other failure of `drain` or `undrain` says that the order may yet take effect, and what to do. So does any change to the directory that is still under way as its node stops.

**Turned down.** Writing the record only once every cell has the order. Those that took it are drained all the same, and a region that is down could not be kept from taking its lanes back.

**Cost.** None. A failure still leaves the outcome open, as the node cannot know it.

**Tests.** `TestADrainThatMayTakeEffectSaysSo` and `operator/failed_drain_takes_effect.py`.
