# A retired replica read entries that were not on its disk yet

**Found by** the simulation, in seed 9111128 at c7b4a56. No release has the bug.

**How it showed.** A paused member was declared lost. As it woke, it took some entries, and in the same turn heard that its cell had gone on without it. Its node stopped: "the record has not been synced".

**Cause.** Such a replica applies its whole log before it sets its data aside. It read each entry from the disk, though the last were only in its cache.

**Fix.** It takes cached entries from the cache, as `readBack` does. The other readers of the log wait for a sync, or read what a replay found.

**Test.** `TestARetiredReplicaSetsAsideEntriesThatItHasYetToSync`, and the seed, which passes at that commit with the fix. There is no script.
