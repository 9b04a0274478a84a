# Trying to get a wrong answer from the tiers, plain reads, saving and bulk loads

## Problem

Orders that change, split lists, plain reads, checkpoints side by side and the resending of a bulk load were each written and tested by one author. Several tests were replaced along with the code that they had guarded. So someone who wrote none of it read it, and ran it against models.

## What was found

No wrong answer, and no loss. The gaps were in the tests.

| Gap | Now |
|---|---|
| The simulation's orders had all but stopped leaving history. The workload overwrote more of them in order to reach the eighth change, but a run is too short: 16 left in 40 seeds, and 358 stayed. | One order in four is twice as long, so 120 leave and 436 stay. It took a count to see this: the change looked stricter. |
| No test aimed at two keys with one hash in a list. | `TestTwinsInHashAreToldApart` fails if a read trusts the entry, or a delete removes it. |
| No test aimed at a plain read behind a reset or a transaction of its own batch. | `TestAPlainReadFollowsAllThatCameBeforeItInItsBatch` fails if a call does not void its slot's records. |
| The test of lagging regions moved to the window, and nothing checked that the sequencer passes the lag on. | `TestLaggingRegionsLeaveLessRoom`. |
| The full window's test wanted two refusals or more, which its own fillers supplied. | It wants the exact number. |

The other replaced tests are as strict as before, or went with their mechanism: a local write no longer takes room at the forwarder, and the inbox refuses no call.

## What held

| Trial | Size |
|---|---|
| Twelve real nodes of 64 MiB, filled by v0.4.0 and then upgraded. Pipelines of 3 to 1,500 mixed reads, changes, deletes, past deadlines, appends, hashes, transactions, watches and resets, over sellers of 6,000 orders and more. Nodes were killed and wiped, and then all restarted. | 1,600,000 replies agreed with a map. |
| The same with 32 MiB, on new folders, with pops and picks from sets of 6,000, and `SCAN TYPE` over changed orders | 685,000 replies and 8 scans agreed, and so did all twelve digests. |
| Batches of 1,500 numbered pushes, length checks and copies of 40 kB, over links of 2 MB/s, while nodes were killed and paused. The second run also moved homes, and counted 253,000 calls sent again. | In 5,400 lists no push was repeated, out of order, lost, or there after a refusal. |
| An older store's conversion, crashed up to eight times in a row, also from the folder that v0.4.0 leaves | 229 crashes; every shard was whole. |
| Twins amid checkpoints, collections, evictions, preloads and restarts | 40 seeds, of which 8 are kept. |

Unreadable sectors in the log were only read, not run beyond their own tests. Nothing here ran under the race detector, and no key expired while a pipeline was reading it.

## Wrong guesses

- **A pick that never ends.** `Sample` does not draw members that only pending writes have added, so a request for many distinct ones might spin. It falls back on reading all. What remains is a bias: for a round trip, a pick from a large set at its home passes over new members.
- **A stale subgroup.** Its list can outlast its group's. But a checkpoint amends it regardless, and a reset of the cache drops both.
- **A view that is older than a floor.** A batch shares one view among its keys. It is loaded after the requests have arrived, and so after any write that they must see was confirmed.

## Left as it is

While links were slow and nodes failed, 6 to 7% of those batches' calls came back refused as being behind an earlier one that had waited in vain. That is safe, but a bulk load's client must still be ready to send again.
