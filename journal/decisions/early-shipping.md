# Shipping beside the home's commit

## Problem

A write waited for a beat, the home's commit, the way out, the partner's beat and commit, and the way back. The trip between us-west and us-east leaves 20 ms for the rest, and v0.4.0 needed 21. A commit took 3.3 ms on average and far more in the tail. In trials that left out one step at a time, shipping at the proposal, unsafely, took the p99 from 81 to 75 ms. Nothing else moved it by more than 3.

The rule stays: a write is confirmed only once a quorum of the home and one of a partner have it on disk. The question is who finds that out, and what becomes of an entry that the home never commits.

## Forms that lose writes

Each is a switch in the `recovery` model, which prints these runs.

| Form | Loses a write in | How |
|---|--:|---|
| The partner confirms as it commits | 4 steps | A takeover hears from the home and a third region, and neither has the entry. |
| The partner says "held", and the home confirms once it has committed too | 9 | The partner loses its disks, recovers, and agrees to a takeover, all before the home's commit. Its word is then about a cell that no longer exists. |
| The home says "committed", and the partner confirms | 7 | A deposed leader's batch arrives late, and replaces its successor's entry. That one is final, but only a leader of the partner that has since died knew so. |
| **The same, and a cell refuses an early entry below its last** | Never | |

The second looks the most natural, as it needs no further message, and is as fast. The third fails since, until now, two batches of one epoch could not conflict.

The last holds in eight budgets of 28 million states, for progress too: all cells come to serve one log, whatever orphans they hold. It costs one line of the fault model's fine print, for a disk that has an early entry while its cell recovers without it.

## Seeds do not notice the fence

A prototype passed 200 seeds without it. The window is narrow. A batch tells its receiver what is final, so by the time that the new leader ships any write, its opening is safe. Only the opening itself can be replaced, within the 100 ms before the partner records it, and only after the partner changes its leader too.

So a script plays just that, with a frame that it has held back. Without the fence it ends in `final entries conflict` at the first seed.

## The note

The prototype sent an empty batch as the home's word. But a `LogEnd` already says how far the owner has committed, and travels behind the batches. Using it adds no kind of message, and since one goes with each beacon, a lost note is repeated for nothing. A partner whose leader has changed has no memory of the entry. It takes the `LogEnd` for a gap, fetches the entry, and confirms it the old way.

The note needs no entry in the partner's log. Its leader must hold a lease, and the letter must be of the present lineage, so a leader that its cell has recovered without cannot act on one.

Regions in which a traveller waits get entries early too, by the same rule.

## Where it does not pay

Two old scripts failed, and both were right.

- **A link that is nearly full.** At 100 kB/s the second letter took a neighbour's wait from under 250 ms to 259. A region whose acknowledgement is overdue is now sent committed entries only, until one comes in time.
- **A large entry.** Sent by itself, on the connection for large frames, it overtook the small batch before it. It was too large to be held, and was fetched again: 325 ms for a neighbour. Large entries wait for the commit, and go in one batch with those before them.

A third failed by chance, as it did on 4 of 30 seeds before. On links of 20 kB/s a leader hears a returning region later than its followers do, and handed over, as did each successor. Probing fewer nodes, sending fewer blind beacons and holding a resting member to its last reach each left 6 failures in 40. A second's patience, when a region has come back and none was lost, leaves 2.

## Gain

The simulation, with 4,000 writes a second and three seeds each. Figures are ms beyond the 60 ms trip.

| Syncs take up to | p50 before | After | p99 before | After |
|---|---|---|---|---|
| 1.5 ms | 7.9 to 9.7 | 8.3 to 8.7 | 12.3 to 15.1 | 14.3 to 15.1 |
| 4 ms | 11.9 to 12.0 | 7.8 to 8.5 | 16.8 to 16.9 | 11.4 to 12.5 |

With quick disks the wait is all beats, and nothing is gained until those are narrower.

Twelve nodes on one 32-vCPU virtual machine, at 400,000 operations a second over 200,000 users, for 15 s. The change and its parent ran alternately. The machine's processors waited for their host, unevenly, so the table has that too.

| | Write p99, ms | Operations a core | Bytes between nodes, a write | Waited for the host, s |
|---|---|---|---|---|
| Before | 86.5, 94.7, 80.8 | 46,200, 45,100, 48,000 | 2,373 | 32, 54, 19 |
| After | 78.7, 78.1, 75.6 | 46,500, 46,000, 49,100 | 2,386 | 21, 14, 3 |

The medians differ by 8 ms, but the noise favoured the change. Runs that waited alike differ by 2 to 3 ms, about one commit. The note costs 13 bytes a write, and no CPU that shows.
