# Five more ways to lose a `WATCH`

**Found by** the [seeded test of routes](../../decisions/parts-of-a-connection.md). Only what is left has been tried on real nodes. By its source, v0.8.0 has them all.

| A transaction ran without its `WATCH` if | Fix |
|---|---|
| A node stood still while only the client saw its connection end. The node then read an old request, and took the `WATCH` for heard from. | It counts from when the input came. Input behind an open `WATCH` is read at once. |
| A node that was cut off refused a `WATCH`, and then took the next, as if it had told of it. | A refused one leaves the ledger. |
| Another caller of the same ioredis displaced it, and its own caller then watched a second key. | Only the same keys count as beginning again. |
| It was dropped because a `WATCH` in another slot had failed behind it. | That counts as displacing it. |
| Another caller's request came while its versions were being read. | So does that. |

**Left.** Callers that share one ioredis can still lose a displaced `WATCH` if its slot moves, as only its connection knows of it. They can on Valkey too, where any `EXEC` ends every caller's. `clients/shared_ioredis_loses_a_watch.py` counts the transactions that commit after a rival's write, with three callers on each client. These are one run each.

| | Valkey Cluster | Homestead |
|---|---|---|
| No lead moves | 1,082 of 1,920 | 0 of 1,658 |
| 36 failovers, or on Homestead 36 pauses | 1,141 of 1,923 | 17 of 1,311 |
| No lead moves, and a client's callers all watch keys of one user | 480 of 894 | 961 of 1,392 |

**Tests.** `TestNoTransactionRunsWithoutItsWatch` and `TestCallersThatShareIoredisKeepTheirWatches`, whose last part is expected to fail.
