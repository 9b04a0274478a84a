# A second reading of the tests that changed after v0.7.0

Models that had written none of the fixes read each change to an existing test or script. Most were as strict or stricter. These are the ones that stay looser, and why.

| Test | How it is looser | Why |
|---|---|---|
| The three scripts `upgrade/old_gateway_*` | A refusal passes, and the gateway that cannot restart is upgraded first. | [Such gateways are now refused](bug-old-gateways-and-sessions.md). The scripts demand that the order and status name them. |
| v0.7.0's folders in `TestFoldersOfEarlierVersionsOpen` | They take `declare-lost`, and their tokens must be refused. | They know that unpacking has moved them. The rolling upgrade of the real release shows that they need no order in place, and that a session lasts. |
| A dev cluster's start | It confirms a move if any leader asks, and not only the first node. | It hung if that node was a follower. Tests that forbid the order read the logs. |
| Earlier releases' folders beside an empty region | That region's own folders may be declared lost. | [It now waits for them](bug-old-folders-beside-an-empty-region.md). |
| `TestTakeoverOverVerySlowLinksNeverStalls`, expected to fail | One seed must end in 20 s, where 400 were searched for one over 30 s. | All now take about 29 s. Once it passes, search the seeds again. |
| `import/export_of_a_stream_crashes_valkey.py` | `DUMP` may refuse the value. | No encoding of it suits every server. |
| Two tests of scripts' errors | They expect a limit of 1.2 s. | [BullMQ needs it](bug-bullmq-never-finishes-a-job.md). |
| redis-py in `test/clients` | It need not go straight to leaders, nor outlive the killing of all its nodes. | It is now given one node. |
| The bound of 80 ms on a write at a handover | It is 140 ms. | Early writes were taken out. |
| The comparisons of a cluster with Valkey | Their connections are `patient`. | [A long pipeline is rightly refused](flaky-tests.md) otherwise. |
| `TestRefusalsRepeatAndReorderNothing` | Its flood ebbs after 50 rounds, once each client has committed through it. | [The rest came by luck](flaky-tests.md). The reader asked for the commit. |
| `TestEqualDisksFillTogether` | Its deletes have no timeout of their own. | A `patient` client should have none. |
| Four tests in `test/clients` | They retry an error, but no wrong result, if the test's own process stood still for 1 s. | Nodes refuse what waited through a pause. |
| The rig of `internal/redis/server` | It notices only the pauses that a test makes. | One test keeps the real limit. |
| `clients/ioredis_timer_turns_back.py` | Without cluster ports, the client may be turned twice. | That variant always failed. It now demands directly that nothing runs unguarded. |
| `TestADeadStreamHoldsUpNoOther` | With cramped logs, it waits until the shard has stored its feeds' progress, before the kill. | Its restart otherwise overran a log of 8 KiB, which is rightly a gap. |

Two limits of new tests had no good reason, and are gone. The simulation's `drawEpisode` readmitted a node only as an episode's last step. Most scripted runs were dated 2008, where generations ignore the date. Now only one seed in three is, which showed [one late failover](bug-overloaded-failover-is-late.md).

`TestThePreviousReleaseIsUpgradedAndPutBackWithoutAStop` failed once on [work that did not land](work-that-did-not-land.md). That has not been reproduced. The test no longer prints a line for each stop, which had buried its cause.
