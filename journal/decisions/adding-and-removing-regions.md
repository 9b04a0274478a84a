# Adding and removing regions

## The problem

A cluster's regions were fixed for life. A takeover needs all regions but one, so after one of four was gone for good, the next to fail was never taken over. `operator/destroyed_region_is_removed.py --control` shows that. A company that opened a region had to build a new cluster.

Changing the count in one step loses writes. Add D to A, B and C: A and D confirm a write, while B and C take the lane over by the old quorum. Removal has the mirror image.

## The design

Each shard changes by itself. A region's stages only ever grow, and each is a fact, so memberships merge by a bitwise or. They need no version, and can ride on every letter and in the directory. Two sets follow from the stages: *voters* confirm writes and grant leases, and regions that *count* are asked in takeovers and recoveries. A region starts to count before it votes, and stops counting after.

| Step | Any voter takes it once every other cell that counts has committed the last, and |
|---|---|
| Copying to counted | The new cell has recovered, and has kept up for 3 s |
| Counted to member | Nothing more. The new cell then recovers again before it votes. |
| Draining to barred | The region owns no lane |
| Barred to removed | All the others have, as final, the highest entry that any of them had after barring it |

A cell says that it has committed a stage only a second later, when no earlier lease is left.

## The model

`lab/model/resizing` has ten rules, and loses a write or has two leases without any one. Three are not in the obvious protocol:

- **The cell that collects the others' word commits first.** Otherwise each may say that it has barred D, lose its disk, and recover from those that have yet to hear. For the same reason D cannot conclude that it has joined, which was the first plan: no recovery is sure to ask it.
- **Cells that have all restarted hear from every listed region.** All may be on disks from before D counted. The first version asked only regions that had never been added, and so missed disks from the middle of the copy. Reading found that, not the model, which has one stage for both.
- **A promise tells its bidder of the bar.** The model lost a write after 25 steps and 25 million states: D, removed behind its back, collects a promise from B. B loses its disk and recovers without asking D, so it forgets the promise, and confirms a write that D then overwrites. The code was safe only because every letter has the stages, which had been meant as a convenience. It is now a rule with a test. The small budgets had passed.

Starting a recovery again when the count changes is needed only when three regions become two, as when an addition is given up.

With `-large` it holds in 177 million states: four regions with two writes, a takeover and a lost disk, or with three lost disks. The model has one change and one lane. Overlapping changes, leaps and orders to give data up are left to the simulation.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do the last writes of a removed region spread? | Wait until every cell has them | A new epoch in every lane interrupts users who have nothing to do with it |
| How does a new cell get the seals that it missed? | An ordinary recovery | Taking them from beacons is a second mechanism, and would miss lineages and renewals |
| How does it copy? | An ordinary recovery too, which loads a copy if the logs are short | A learner with its own way to catch up |
| Who drives the change? | The cells, from one order in the directory | A command that takes each step leaves the cluster halfway when it dies |
| Two orders at once | Each claims its number with `SET NX` in one reserved partition | A rule in each shard lets shards choose differently. Two removals from four regions would leave two. |
| One change at a time? | A removal may overlap any change | A region that died during a long copy would block the addition, which would block its removal |
| How does a node learn of a region? | It restarts in place, on the command's word | Dozens of tables are sized by the number of regions, and some are read without locks. Sizing all for eight would lengthen loops in every turn. |
| First homes | By the founding regions, for ever. An added region's prefix places a user at the first write. | `asia/u1` may exist before `asia` does, and would have two homes |

A lane is never removed, so tokens and cursors stay valid. An added lane has no catalog of feeds, so its owner copies one, and no partition moves there before that. A backup's identity has only the founding regions.

## What went wrong

- A live region served until it was removed, and its last writes ended in `UNKNOWN`, as no more entries came. It now stops taking calls when it is barred, a second earlier.
- A recovery kept a report from a region that did not count, and never asked for a later one. It then waited for that region's folders for ever: one seed in 700.
- The first tests were too weak. With the wait for every cell's commit, the second recovery or the bar taken out of the code, the scripts and eight seeds still passed. `lane/regions_test.go` now fails for each.

A second reading found [four more faults](../bugs/regions/removed-and-forgotten-regions.md).

## The simulation

1,600 further seeds that all add or remove regions found no loss and no wrong answer. One made no progress, as did one of the first 700. In both, a cell with damaged members waited for an operator before any order had been stored. They look like [a damaged leader of stale members](../bugs/storage/damaged-leader-of-stale-members.md), but were not traced to it.

## Measurements

On one host, with all nodes on three cores, and no emulated distance:

| What | Took |
|---|---|
| Removing a destroyed region of four | 2.7 s |
| A second region then dies, until its users can write | 1.0 s |
| Removing a live region, with 24 shards and 200 MB | 2.8 s |
| Adding a region to an empty cluster, with the restarts | 11 s |
| Adding one with 24 shards and 200 MB, from the order | About 10 s |

`operator/regions_come_and_go.py` went from three regions to five and back, under `verify`, while a node was killed every 9 s. Nothing was lost or wrong. Of 241,859 requests, 37 got `TRYAGAIN` or `UNKNOWN`, 34 of them because a node had stopped answering. About 730 more lost their connections to nodes that were killed or restarted. A second run had 33 of 211,929.

A plain write pays one more byte on each letter, and a few tests of bits for each batch.

## What is left

- An addition restarts every node. With hundreds in a region that takes longer than the copy.
- A cluster of three cannot replace a dead region by another name in one go.
- The number of shards is still fixed.
