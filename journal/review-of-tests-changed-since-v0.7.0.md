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

These are looser for no good reason, and have yet to be made strict again:

- `TestABacklogHoldsUpOnlyItsOwnSlots` lost its case of one batch.
- `TestAScriptHasMoreStepsButNoMoreWrites` takes its steps beside a script, and no longer inside one.
- The simulation's `drawEpisode` readmits a node only as an episode's last step. Most scripted runs are dated 2008, where generations ignore the date.

`TestThePreviousReleaseIsUpgradedAndPutBackWithoutAStop` failed once on [work that did not land](work-that-did-not-land.md). That has not been reproduced. The test no longer prints a line for each stop, which had buried its cause.
