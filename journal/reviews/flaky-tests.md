# Tests that failed on a busy host

A model ran the tests of real clusters three to five at a time on six cores, where they would take four each, and once with those cores taken away for up to 400 ms every few seconds. It ran the others 16 at a time, or stopped their processes at random for up to 250 ms.

| Test | Cause | Change |
|---|---|---|
| `TestARollingRestartCostsNoErrors` | It counted from zero, and so blamed the restarts for [a takeover at the founding](../bugs/replication/late-cell-loses-its-lane.md). It also missed any that a node had counted before its restart. | It counts in the logs, from the first stop. |
| `TestABatchIsSentAgainOnlyAsItsRepliesHaveRoom`, and by the same reasoning `TestPipelinedWritesWaitTogether` | They hold hundreds of calls. A window takes only a trickle once its oldest call has waited for 40 ms, or 120. | The windows' clock stands still in them. |
| `TestATwinIsRefused`, `TestANodeReturnsAfterAnotherHadItsName` | Found by reading. The twin's ports lay free for seconds, while other clusters drew theirs from the same 7,000. | They are reserved. |
| `TestClientsOutliveAllTheirNodes` | [A bug](../bugs/operations/drain-cuts-its-own-command.md) in `homestead nodes`. | None. |
| `TestGuessesFromTheSameSourceDelayNobody` | Its known bug failed to show in 37 of 5,000 runs, and now in none. All who waited gave up at the instant when a turn ended, and the right password could be the last. | The first guess is 100 ms ahead. |
| `TestEqualDisksFillTogether` | The disks had 90 s to fill, and 9,702 orders were stored by then. | Each thousand has that long, and the total is bounded. |
| `TestRefusalsRepeatAndReorderNothing` | Ten clients had five minutes for five writes each to pass a flood, which one in five or ten does. Runs took 157 to 254 s, and two on starved cores ran out of time. | The five minutes start again with each event that a client lacked. |
| `TestRepliesKeepTheirOrder` | A stream that falls half a second behind is shed as live traffic. | Its client says that it is redis-py, whose batches wait. |
| Any on a real cluster | The simulation and ten models each compute on every core, beside them. | Those run at the lowest priority. |

## More, after a failed run of CI

CI failed three tests on a commit that had just passed, and a model then ran the others on starved cores, and with all their processes stopped for 2 s at a time.

| Test | Cause | Change |
|---|---|---|
| `TestRuns/region_is_killed` | A generator's worker keeps its thread while it sleeps, if one can be spared. Each of 26 runs in one process thought so, and together they wanted more than its 32. Reads took 300 ms where they take 0.7, and at worst went out after the fault had ended. | The generator counts all the runs of its process. The test is unchanged. |
| `TestClusterAgreesWithValkey` | One seed's pipelines take over a second on two cores, and a client that does not say that it waits is then refused, as the manual says. v0.7.0 fails in the same way. | Its connections are named `patient`. Any refusal still fails it. |
| `TestARedirectWaitsForWhatIsStillComing` | [A bug](../bugs/clients/a-redirect-missed-input-that-had-come.md). | See there. |
| `TestAPurgeReachesTheBucket` | Pebble deleted a table between the test's listing and its reading. Asking why led to [a bug](../bugs/erasure/a-reader-keeps-erased-tables.md). | Such a table counts as empty. |
| `TestProbeTimesEverythingAndLeavesNothing` | The probe of a machine failed if that stalled for a second at its end, though stalls are what it measures. | It waits for ten. The test is unchanged. |
| `TestEqualDisksFillTogether` | Its client called itself `patient`, but gave up on a pipeline of many thousand deletes after go-redis's default timeout, and sent all of it again. | It waits as long as the test does. |
| `TestRefusalsRepeatAndReorderNothing`, again | One transaction in ten passes the flood: 43 of 400, and 41 with v0.7.0. On a saturated host one in 25 did, and a client that lacked its fifth went five minutes without. By the odds, that fails a few runs in a hundred on a quiet host too. | The flood is whole until each client has finished, or has had 50 rounds and committed a transaction through it. It then falls from six times the link to twice. The events that each client needs, the limits and the audit are the same. It passed 30 runs of 30 on a crowded host, before the second reader asked for the commit. |

The test command also ran 32 packages at once, each as if it had all 32 cores, beside the compiler. It now runs six, and begins with the longest.

## Left

The tests that expect no error at all from a real cluster cannot pass if the whole host stops for a second.

## A log without the spoiled value

`TestDeviceHasBadSectors` once waited in vain for damage to be found in the log, after its checkpoints had taken 12 s. The log had probably been trimmed past the value by then, while its freed blocks still counted as spoiled. That was not reproduced. The test now also spoils a value that is written just before the kill.

It later failed a run of CI with "no block has the log's value", and then 15 of 80 runs, eight at a time. We had made it count that value, and assumed that a node logs a write once it is confirmed. But a commit needs one follower, and the other gets its entries in large batches. In each of 24 dumps both other nodes had every value, and only the shard that fed this node late lacked any. The test now waits until the node's log has the value, and then a later one, and it passed 120 of 120 runs. Earlier runs of CI had passed by luck.

## Values that compress

Since entries are compressed, a value of one repeated letter no longer fills a link or a log. The tests that relied on its size still passed, some of them perhaps for no good reason. Four of them, `verify` and nine scripts now use noise.

## Wrong guesses

- The disk. Beside three clusters, and other work on the same device, no sync took over 250 ms.
- That one stall of the whole machine had failed all three tests in CI. Two of them fail on starved cores alone, and the nodes had logged no pause.
- That reading would show which known bugs' tests can pass by chance. It missed the one above.
