# Where the directory lives, and what stops a cell being founded twice

## The problem

Something has to say which nodes hold each cell, and change that under load. It must not be on the data path, nor cost a node more as the cluster grows. And it must survive what everything else here survives: any of a region's disks may be empty or old.

That last demand is the hard one. The cluster's file names each cell's three founders. If the cell has moved, and the founders come back empty, they are three members who all agree that the cell is theirs. Yet when a whole region is wiped, forming the cells again from nothing is exactly what has to happen.

## Where the record lives

| Option | Why not, or why |
|---|---|
| A Raft group of its own in each region | It dies with the region's disks, and its own founders have the same problem. |
| Gossip alone, the last writer winning | Two planners' moves could not be ordered, and a cut-off region would replace nodes. |
| **A value in Homestead itself** | It is in two regions before it counts, is taken over like any partition, and has compare-and-set. A cut-off region cannot change it. |

Only the last was built. The record for 250 nodes and 1,024 shards is 17 KB, before addresses.

Leaders and deaths change too fast for a write across regions, and must be known while that partition is down. They are gossiped as facts that can be outbid. Having each node report to the planner would be simpler, but gives the planner a connection for each node.

| Gossip, simulated with 10 ms a hop | 10 nodes a region | 250 |
|---|---|---|
| Most peers of any node | 9 | 12 |
| Most bytes a second, idle | 294 | 336 |
| A new leader is known to all | | 60 ms |
| A death is known to all | | 770 ms |
| A new record is known in both regions | | 190 ms |

## The fence

The first plan was to have replicas read the directory before forming a cell again. That deadlocks when everything restarts, as the directory is in a cell.

But a cell that was formed again already does nothing until the other regions have answered it. So they are the fence. Each letter carries the version of its sender's members, and is ignored if the directory, or a recent letter, has shown a later one. False founders may elect a leader, but it never serves, and they retire once any peer tells them the members. `TestFormerMembersCannotFoundTheCellAgain` fails without that check.

That keeps false founders out only while somebody knows of the later members. Two old members may come back empty before the directory has noted the end of a move, while the true members are silent. Nothing can tell them from a cell that was wiped, so they recover and serve.

We took that for harmless, as they recover as a wiped cell would. The harm comes when the true members return. Their version is higher, they have lost nothing and so are in no doubt, and they lack all that the others confirmed meanwhile. In the simulation they took their lane back and overwrote a confirmed write.

| Option | Why not, or why |
|---|---|
| Remove no voter until the directory has noted the new one | Other regions hear of the record by gossip, so the window shrinks but stays. Every move would also wait for the directory. |
| Store each cell's version in the other regions' logs | It has the same window, between a step and the first letter. And a region that is really wiped must be let in with a lower version. |
| **Let either recover, and fence whichever came before** | The other regions already store the generation in which a cell last recovered. |

Only the last was built. A letter from an earlier generation is ignored, and its sender is told to form again. It thus recovers, and learns all that its rival did. Whichever members are the true ones, one generation at a time is heard. `TestMembersThatWereSupplantedRecoverBeforeTheyAct` fails without that.

Reads need one more rule, since silent members serve them for up to 1.2 s. A leader that has heard them ignores their rival for 10 s. One that is too new to know answers no new generation in its first 1.2 s.

## What went wrong

- **Counting the steps did not make a version.** A region that was wiped during a move took the same steps again, to other members, and a drain never ended. Putting the plan's number in the version left 1 such failure in 6,000 seeds with many moves. With random bits as well, 5,000 seeds passed.
- **A removed leader forgot its calls.** It learns from the log how they ended, and was removed some 50 ms after handing over. Under `verify`'s load, one growth and drain gave 10 `UNKNOWN`s. It now stays for a second, and that gives none.
- **Moves cost leaders their leases.** A new member replayed the log, which the leader read from disk on its host's goroutine. The worst second had a read p99 of 1,217 ms, and lanes changed region. New members now copy the data, and old entries are read in the background.

## Measurements

All are from `homestead dev` on one 32-core host that other work kept at a load average of 35 to 80. Unless a disk is named, the folders were in memory, so they say nothing of a disk's speed.

With 12 nodes a region and 24 shards, each node led 2 and held 6. In five kills of a node, on disk, the longest write to its shards took 495 to 527 ms, and none failed. Another node's `CLUSTER SLOTS` had dropped it after 311 to 380 ms.

Then one region went to 24 nodes in 7 s and back in 9 s, at 11,000 operations a second. Each way took the least possible, 36 moves.

| | Write p99 | Read p99 | Refused or wrong |
|---|---|---|---|
| 15 s before | 68.0 ms | 2.4 ms | 0 |
| 35 s around the moves | 76.2 ms | 7.4 ms | 0 |

Two of those seconds had a write p99 of 139 ms. A new leader has to open its lanes again, and in the simulation a handover holds that shard's writes for up to 241 ms. An earlier run at a load average of 70 to 115 missed the limits both before the moves and during them, with 100 and 151 ms.

A replica of one shard of 5.4 GB, in incompressible values of 32 KiB, was rebuilt in 34.7 s, or 156 MB/s. With `memory = "512MiB"`, the new node peaked at 491 MiB, and the leader went from 989 to 1,040 MiB. The minute around it, at 5,500 operations a second, had no refusals and a read p99 of 7.1 ms. Its write p99 was 82.9 ms, against 69.4 before, which is over the limit of 80. The generator itself ran up to 13 ms late, so how much of that is the copy's doing is not known.

| Idle, with 12 replicas a node | 40 nodes | 160 nodes |
|---|---|---|
| Share of a core: median, most | 4.2%, 4.5% | 3.3%, 3.6% |
| Sockets: median, most | 33, 41 | 37, 49 |

Planning for 250 nodes takes 18 ms when nothing has to move, and 184 ms when half of them are new. It runs in the background on one node. Doubling 126 nodes in three zones moved 1,512 of 3,072 replicas, and left no node sharing cells with more than 16 others.
