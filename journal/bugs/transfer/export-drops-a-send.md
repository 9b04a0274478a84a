# An export dropped money in flight, and exited with 0

**Found by** a model, reading the manual's warnings. `test/faults/import/export_drops_a_send.py` pays by `HS.SEND` during an export, which had 199,970 of 200,000.

**The cause.** A send waits in its sender's outbox, which is no key. The export had the debit, and neither the send nor its credit.

**The fix.** The export notes each outbox as it passes, in its state file too. A send stays there for a while after it has run, so at its end the export reads those sends' receivers again, whose records tell. If any has yet to run, it says how many and exits with 1, in either format, unless it has `--break-sends`. The script checks that this number is exactly the money that is missing.

A send counts only if the export would have had its write: both users are chosen, and its key fits `--match`. A sent script always counts, as it may send to any key. Otherwise no export of one user or of orders could succeed in a busy shop.

| Considered | Why not |
|---|---|
| Count the outboxes alone | It fails an export that lacks nothing. |
| Fail only `--format resp`, and warn for JSON | A script that sums or loads JSON lines sees only the exit code. |
| Refuse before writing anything | Every export would read everything twice, also where nobody sends. |
| Write each send as a command, or as a line of its own | One may fail at its receiver, and then has to go back to its sender. A reader of lines expects a key in each. |

**The cost.** An export of a cluster that is sending needs the flag. The logs of the receivers' shards are read a second time. A partial export of an earlier release begins again, as its state has no sends.

**`--at end`.** The shards' ends may part a send from its debit, which is checked before anything is written. A resumed export checked the new ends, but kept the shards that it had read at the old ones. It now always begins again. The check was also skipped for chosen users, so several of them in different shards now need `--break-sends`. Both were found by reading. `import/resumed_export_at_end_mixes_two_moments.py` has since shown both on v0.8.0, where 200 became 230.

**Tests.** `TestAnExportFailsIfItLacksASendThatWasUnderWay`, `TestAResumedExportKnowsTheSendsOfItsEarlierShards`, `TestAnExportOfTheShardsEndsIsNeverResumed` and `TestAnExportOfChosenUsersFromSeveralShardsEndsMayBreakSends`.
