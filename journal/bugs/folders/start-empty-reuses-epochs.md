# A shard that started empty used its old epochs again

**Found by** the simulation: `TestAConflictStopsOnlyTheReplica` began to fail after an unrelated change.

**How it showed.** One region got its folders back after a `start-empty`, with higher epochs than the new history's. So the three regions that served the new one took themselves for overruled.

**Cause.** A start from nothing takes two or three leaps from zero, as its cells happen to meet, so the old history was often the higher. By reading, the two could also have the very same points, and then neither would have noticed.

**Fix.** `start-empty` begins at a random epoch between 2²⁹ and 2³⁰. A founding still begins at zero.

The date would order a second `start-empty` after the first, too. But a partition's epoch has only 32 bits for its lane's. So the epochs of two such starts differ, and either may be the higher.

**Cost.** Such a shard's epochs take two more bytes.

**Test.** `TestAShardThatStartsEmptyUsesNoEpochAgain`.
