# Silent changes passed a short cut-over

**Found by** a model that read [the short cut-over](../../decisions/import.md#a-short-cut-over) as its second reader. It was never released: v0.8.0 compares every key.

**The problem.** After its walk, the cut-over trusted `CLIENT TRACKING`, the source's count and a sample. A change without a notice to a key outside the sample ended in `The cluster equals the source`.

## The ways to change a key in silence

The source's were sought with 30,000 random writes of about 150 forms, with one argument in twelve spoilt. Each key was dumped before and after, beside a tracking client.

| Way | Tried | Result | Now |
|---|---|---|---|
| `BITFIELD ... OVERFLOW FAIL` lengthens a string, or makes one, even when it fails | Valkey 9.1, Redis 7.4 and 8.8 | Silent. **The verdict was false.** | Every key is compared. |
| `SWAPDB` and then `CONFIG RESETSTAT`, which hides the count that gave it away | Valkey 9.1 | Silent. **The verdict was false.** | The same |
| `PFDEBUG TODENSE`, and Redis 8's `XCFGSET` | The three above, and Redis 8.8 | Silent | The same, as they are not listed. |
| `DEBUG`, `CLUSTER FLUSHSLOT`, `MIGRATE`, modules, later releases' commands, Redis 6.0 | Only as counts in a unit test | | The same |
| Groups' commands and `XSETID` | All six below | Silent | Those streams were read again already. |
| A replica that is the source syncs afresh, with `repl-diskless-load swapdb` | Valkey 9.1, Redis 6.2.6, 7.0 and 8.8, once each | Announced as a flush | The import starts again, as it did. |
| All other writes | Valkey 9.1, Redis 6.2.6, 7.0, 7.2, 7.4 and 8.8 | Announced. `ZRANGESTORE` crashed 6.2.6, and was left out there. Valkey 7 and 8 were not to be had, and are taken to be like Redis 7.2 and Valkey 9. | Trusted |
| Another client of the cluster | Seven kinds of change, in `TestACutOverReadsLittleAndMissesNothing` | Announced. By reading, every save and deletion writes the key's record to the log. | Trusted |
| An operator gives the cluster's data up | `TestACutOverMissesNoCopyThatWasGivenUp` | The stream ends, and every key is compared. | Unchanged |

My first probe compared the bytes of `DUMP`, and so accused `SORT STORE`, `HPERSIST` and a dozen others that only change an encoding.

## The fix

The import had a list of what is silent, and now has a list of what is not. At each survey it reads `INFO commandstats`, which also counts what scripts and a replica's primary run. If a command that is not listed has run, a count has fallen, or the release or a module is unknown, it says so at once, and the cut-over compares every key.

Asking `COMMAND` which commands write would shorten the list, but needs another permission, and does not call `DEBUG` a write. The server's count of changes cannot be matched with notices, and misses that `BITFIELD` too.

**The cost.** A source that uses `BITFIELD` or has modules, as Redis 8's images do, has v0.8.0's long cut-over.

**What is left.** A listed command could be silent in a form or a release that was not tried. The walk and the sample still test the notices for that.

**Tests.** `TestListedCommandsAnnounceTheirChanges`, `TestNoticesAreTrustedOnlyWhereAllIsKnown`, and the two cases "in silence" of `TestACutOverReadsLittleAndMissesNothing`.
