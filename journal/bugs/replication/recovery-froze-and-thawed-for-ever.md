# A recovery froze and thawed for ever

**Found by** seed 22000314 of `TestSendsAndFeedsOutliveASplit` at 1a3eee8e. Its split never ended, as the parent shard served nothing. No write was lost.

**How it came about.** An emptied cell had begun to adopt the other regions' logs. The source of two lanes then went back to old disks, and the only other region had trimmed its log.

**The cause.** The cell kept asking that source for the two logs, and got no answer, as the source no longer had them. For the third lane it fetched what was final there, and those entries waited for handoffs in the other two. Nobody had the third lane's next entry, so the cell froze to load a copy. Freezing dropped the waiting entries, so the logs seemed to do after all, and it thawed. That took 1.1 s each time. A frozen cell counts as making progress, so the recovery's timeout of 3 s never came.

**A wrong guess** was the mover, which status blamed. It was only waiting for the parent.

**The fix.** If a recovery's source has let a fetch time out, and its beacon shows a lower log than it had reported, the cell fetches that lane's final entries from whoever has them. Every handoff that a cell's entries name is final there, so nothing waits in vain. The cell then loads a copy, or its timeout comes. What a recovery must hold before it ends is unchanged. `TestRecoveryFetchesFinalEntriesOnceItsSourceHasLostTheTail` fails without that, and the seed passes with it.

| Not chosen | Against it |
|---|---|
| Go by the beacon alone | A beacon is often older than the report, so sound recoveries would take one more round trip. |
| Do not count a freeze as progress | A real load may take minutes, and the recovery would begin again every 3 s. |
| Do not freeze while entries wait | The recovery would begin again, and with two cells in doubt it would wait for an operator. |
