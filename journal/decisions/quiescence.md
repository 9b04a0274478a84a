# Quiescent replicas

## The problem

96 nodes with 512 shards were not ready after 108 s on six cores. On twenty they were ready in 6.9 s, for 111 core-seconds, and then used 10.9 cores while idle. So the founding was not slow. It was starved by the heartbeats of the cells that it had already formed.

A follower ran 40 times a second and a leader about 90, each time with cold caches. That was half of the profile. The other half was each node's own wake-ups.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Stop the heartbeats, and let the leases lapse | The first read would need a trip to every other region, and a takeover could not start from a lease's end. |
| Longer leases for idle cells | A takeover would take as much longer. |
| Leases between nodes, which all their cells share | It is a second protocol to prove, and a cell could not withdraw by itself. |
| Leave out what a message repeats | It saves bytes, but the cost is in running the replica. |
| **The host repeats the last message for the replica** | A repeat means what the whole message would, so the protocol is unchanged, and each replica decides by itself. |

A repeat has a digest and three times. The host keeps the last from each contact, and the replica takes those in before it next runs. The host wakes it when any is late, well before a timeout, and once a second in any case.

## Measurements

On twenty cores of a host that other work kept at a load of 35 to 140, with folders in memory. Each is one run.

| 96 nodes, 512 shards | Ready | Idle cores | Bytes a second | 3,000 users of a dead region are written |
|---|--:|--:|--:|--:|
| Before | 6.9 s | 10.9 | 70 MB | |
| After | 6.3 s | 5.3 | 25 MB | 1.5 s |

On six cores the cluster was still not ready after 90 s, as no cell quiesces before it is steady. A profile of a founding is flat: heartbeats, first touches of memory (14%) and making the stores (10%).

**That missed the aim of 2.5 cores.** 24 nodes with only six shards took 0.73 cores, so 96 need 2.9 before they hold anything. That is some 170 wake-ups a second for each, half of whose cost is in the kernel.

In the simulation, with four regions and about a shard for each node, `TestANodesFramesDoNotGrowWithTheCluster` pauses a region of an idle cluster:

| Nodes | Shards | The most frames that any node sends in a second | Every lane has been taken over |
|--:|--:|--:|--:|
| 32 | 32 | 161 | 1.36 s |
| 96 | 98 | 193 | 1.40 s |
| 1,000 | 1,024 | 204 | 1.40 s |

Gossip draws its partners at random, which is likely why the most among more nodes is higher. A later run of the largest went to its end, through the region's return and the final checks, in 29 minutes and 12 GB: 212 frames, and 1.38 s.

## The second round

With `perf`, an idle node's threads woke about 500 times a second, and not 170. A quarter of its time went on the replicas' run in each second, which takes five runs and their whole messages before all are quiescent again. Another quarter went on chores, and as much on Go's scheduler.

- A replica that has been idle for 10 s runs only every 8 s, unless its node is slow, has calls for its leads, or has more or fewer of those than planned.
- The chores' timers fall together, on the heartbeats' instants: see `sys/tick`.
- An idle node reads its threads' statistics and weighs its stores every 5 s. It looks for waiting compactions as seldom, and weighs its reactors' loads, which visits every shard of the cluster, twice a second in place of forty times.

Together, with runs every 4 s, those took 96 nodes from 4.95 cores to 3.2 on sixteen cores of a busy host. They were not timed apart. The same build took 4.4 five minutes later, so that host cannot tell more.

`BenchmarkManyNodes` then gave these, in one run each:

| 96 nodes, 512 shards | Ready | Idle cores | A dead region's users are written |
|---|--:|--:|--:|
| The aim | 20 s | 2.5 | 2 s |
| Sixteen cores of its own, on a host at a load of over 100 | 9.5 s | 3.26 | 1.45 s |
| Sixteen cores, behind other work at a load of up to 190 | 61 s | 5.55 | 31 s |

**The aim for idle cores is missed.** A founding takes 80 to 140 core-seconds, so six cores have little chance of 20 s, and were not tried again. Why the starved takeover took so long was not traced.

What remains is flat: the heartbeats' and beacons' frames with their wake-ups, which the leases need, and the emulation of their delay.

**A wrong guess:** that reading clocks woke the scheduler's monitor. Those calls already avoid that.

## What went wrong

- The directory's manager counts on a claim at every tick, and a quiescent leader's lease seemed to have ended.
- A leader judged its members by measures that were a second old. It now asks at one heartbeat, and judges at the next.
- A slow leader was judged only once a second, and `TestLeadThatSlowsWhoeverHasItSeldomMoves` had 28 handovers against a limit of 25. One that may be found ill now stays awake. Ten seeds then gave 20 to 29, and 20 to 28 without any quiescence.
- At first every long-idle replica slept for longer. `TestADeadNodesLeadsSpreadOverItsRegion` then failed, as a node with too many leads gives away its idle ones.
- Reading found that taking in the repeats published a view. After a suspension that would have been in the new era, with the old lease.

## What it costs

- The first read after a lull finds the view lapsed, and waits for a run of its shard. That takes no message.
- Timers that are not leases, such as the sweep's, are up to a second late in an idle cell, and up to 8 s once it has been idle for 10. So an expired key that nobody reads is deleted that much later there.
- While a member or a region is down, its cells do not quiesce.
