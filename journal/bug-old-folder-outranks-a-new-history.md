# One old folder outranked the history that had replaced it

**Found** on real processes, in two or three runs of four, by a script about [history in a bucket](history-in-a-bucket.md).

**How it showed.** After `start-empty`, one node came back on its old folder. It should have set that data aside. Instead it won its cell's election and rebuilt both other members, which set *their* data aside. The cell then stopped, as its final entries conflicted with the other regions'.

**Cause.** A cell keeps the log whose last recovery has the highest generation. The new history had [its own epochs](bug-start-empty-reuses-epochs.md), but counted generations from one again. So the old log won by chance, or always if its cell had recovered more often.

The simulation had a script for just this case, which passed. Its nodes changed folders without a reboot, so their marks carried the old generations over.

**Fix.** Before a cell takes the order, it forms a generation with a counter of at least 2¹⁷. Any empty cell that hears of such a generation forms one too, before it recovers. The counter grows by one for each eight hours of the date, so a later `start-empty` usually outranks an earlier one. If it does not, the cell stops as described above.

A new generation has a new leader, and orders are never stored. So the node that was given the order repeats it.

| Option | Verdict |
|---|---|
| Rank logs by their lanes' epochs first | Members compare logs before they have applied them, and every message about a log would grow. |
| Recover a second time, in a high generation | The shard would stop again just after it had begun to serve. |
| Number all generations by the date | The counter has 20 bits, which is too coarse for cells that re-form within seconds. |

**Cost.** Such a shard's terms take two more bytes, and the order takes an election longer.

**Test.** `TestFoldersThatReturnAfterStartEmptyOutrankNobody`.
