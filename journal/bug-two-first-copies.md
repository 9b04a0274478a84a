# A new backup can begin with a short span of its own

**Open.** `TestScheduledBackupsOutliveARegionAndRestoreIntoAnotherShape` failed once, on a host with four times as much work as cores. The backup listed a span of 18 ms, and then one that began 10 ms later.

**Likely cause,** from reading. Two replicas both found no generation of a shard, and each made a first copy. One gave way after storing its own. The other had no earlier generation in hand, so it did not carry that one's log up to its own snapshot.

**Cost.** The listing is true, and nothing is lost. A few milliseconds at the very start of a new backup cannot be restored to.

**Remedy, not built.** A follower that began on an empty archive should look again before it finishes its copy.
