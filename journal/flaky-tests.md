# Tests that failed on a busy host

A model ran the tests of real clusters three to five at a time on six cores, where they would take four each, and once with those cores taken away for up to 400 ms every few seconds. It ran the others 16 at a time, or stopped their processes at random for up to 250 ms.

| Test | Cause | Change |
|---|---|---|
| `TestARollingRestartCostsNoErrors` | It counted from zero, and so blamed the restarts for [a takeover at the founding](bug-late-cell-loses-its-lane.md). It also missed any that a node had counted before its restart. | It counts in the logs, from the first stop. |
| `TestABatchIsSentAgainOnlyAsItsRepliesHaveRoom`, and by the same reasoning `TestPipelinedWritesWaitTogether` | They hold hundreds of calls. A window takes only a trickle once its oldest call has waited for 40 ms, or 120. | The windows' clock stands still in them. |
| `TestATwinIsRefused`, `TestANodeReturnsAfterAnotherHadItsName` | Found by reading. The twin's ports lay free for seconds, while other clusters drew theirs from the same 7,000. | They are reserved. |
| `TestClientsOutliveAllTheirNodes` | [A bug](bug-drain-cuts-its-own-command.md) in `homestead nodes`. | None. |
| Any on a real cluster | The simulation and ten models each compute on every core, beside them. | Those run at the lowest priority. |

## Wrong guesses

- The disk. Beside three clusters, and other work on the same device, no sync took over 250 ms.
- A known bug's test that passes by chance. None of those on real sockets or clusters depends on a race for its failure, and the others are seeded.
