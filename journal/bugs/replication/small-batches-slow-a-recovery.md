# Small batches slow a recovery

**Open. Found by** seed 26008850 of `TestSeeds`, whose cell had finished moving 30.16 s after its faults, where 30 are allowed. With more time it passes every check.

Two waits followed each other, in a cell whose other two members had gone back to old disks.

| Seconds | The cell |
|---|---|
| 19 to 33 | Had a damaged leader that no member could follow. That stood aside, and the other two formed the cell again. The 30 s began at 24.8. |
| 33 to 53 | Fetched what it had missed from another region, in 252 answers. It logs nothing meanwhile, so we first took it to be idle. |
| 53 to 55 | Mended the damaged member, and made the move that had been waiting |

**Cause.** While a stand-in has a cell's callers, a lane fetches one batch in each round trip, unless it must outrun new writes. That keeps the source's turns short. The seed had drawn batches of 1 KiB, and a source 110 ms away. Its lanes also took turns, mostly one or two at a time. The link's window is at most 16 batches, and no share of it is under 4 KiB, so four could have gone at once. Why fewer did was not traced.

A real node's batches are 128 KiB to 1 MiB, so the same wait takes a backlog over a hundred times as large. The stand-in serves the region's users meanwhile. Nothing was changed for it.

**Test.** `TestARecoveryFetchesSeveralBatchesInARoundTrip` is expected to fail. A region fetches 600 writes in 13 s with batches of 1 KiB, and in 1.4 s with batches of 1 MiB.
