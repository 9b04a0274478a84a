# The peak under faults, on one host

## The release's misses, and their causes

[The runs](the-release.md#under-faults) are three of each. The causes come from those and from the earlier runs below.

| Aim | Result | Cause |
|---|---|---|
| With stalls, writes are at most 15 ms slower, and reads within 10 | Missed: 36 ms slower and 18, at best | [Every leader still stalls](#stalls), for 2 or 5% of the time, and for 20% until its leads have left after 10 to 16 s. That start counts in a run's p99. The slowest writes spent 46 ms waiting for the home's beat and on the two ways, against under 10 without stalls. |
| At twice capacity, admitted reads are within 20 ms and writes within 120 | Missed in two runs of three: reads 35, 30 and 14, and writes 121, 115 and 97 | [Twice the rate that passes can still be carried](#twice-capacity), so all of it is served and none is paced. The waits are those of nearly full processors. |
| From 1 s after a node's death or return, both limits hold | Missed: the worst second's writes took 87 to 120 ms while it was away, and 103 to 120 in its return | Not traced in these runs. While it is away, two nodes do the work of three, and a commit has no second follower to turn to. In its return it catches up under load, and a handover still costs a second round trip for users with a write under way, and for other regions' writes. A second without any fault has had 88 ms. |
| A dead region is writable in 1.5 s, and its return keeps reads within 20 ms | Met in all six: 1.30 to 1.37 s, nothing refused, and 5 to 11 ms | |
| The whole load refuses under 0.1% in any phase | Missed: 0.18% of the burst's writes in one run, and 0.25% in a second, which missed in other phases too | A host takes half of a machine for 10 to 20 s, and its node refuses until its leads have left. In the first run leads also came back all at once, and in the second a robbed generator made half of the refused writes. [The runs](where-the-time-goes.md#the-whole-load-with-room-on-each-machine) have the figures. |

## The scripts

These ran on six or eight cores of a host whose other cores and disk were full. The first four, which are not in this repository, were written for the problems that these aims came from. No run gave a wrong answer.

| Script | Passed | Figures |
|---|---|---|
| `flood_makes_reads_wait.py` | 4 of 5 | The best second's median read took 1,029, 75, 35, 11 and 65 ms, of 100 allowed. |
| `callers_return_at_once.py` | 1 of 1 | The return refused nothing, and its worst second's read p99 was 112 ms. |
| `busy_seller_delays_others.py` | 1 of 1 | Another seller's sends took 0.7 s. 9,360 of 180,000 checkouts were refused, and the rest ran once. |
| `paused_region_is_ready_late.py` | 1 of 1 | 5.2 s, of 11 allowed |
| In `test/faults/load`: `flood_on_many_shards.py`, `region_returns.py`, `rolling_restart.py`, `stalling_nodes.py`, `starved_node.py`, `throttled_node.py` and `twice_the_load.py` | 1 of 1 each | |
| `leads_leave_noisy_machines.py` | 1 of 2 | It failed while work of the lowest priority filled its cores. No lead goes to a machine that is 75% taken, by whatever. |
| `node_faults.py`, in its three forms | None of 7 | See below. |

**The flood's failure** came while builds and simulations crowded the host. The nodes then mostly used 2.5 to 2.8 of their three cores, and answered 363,000 reads a second where the other runs answered about 600,000. So reads alone exceeded the processors, and [those still queue for a second](../decisions/pacing-a-flood.md#what-is-left). The generator sent only 70% of its load. Even the runs that pass have admitted read p99s of 460 to 980 ms. In all five, some refusals said `batch too long` and not `overloaded`: 894 to 26,970 of them.

**On the final code, two of them failed.** Five ran side by side, on six cores each of an otherwise idle host. The flood failed three times of three, with median reads of 178 to 204 ms, and 450,000 to 490,000 reads a second answered. `callers_return_at_once.py` had 25,939 requests refused from the return on. The busy seller passed. Five floods and clusters at once may have slowed each core, as in the failure above, but that is not shown. Nor is it ruled out that the pace's quicker rise, or another late change, is the cause.

**`node_faults.py`** was void in four runs on the shared disk, as no rate passed without faults. With its folders in memory, each form refused nothing, but had 4 to 10 seconds of 61 outside the limits, some of them before any fault. A run without faults had 6. So this host cannot judge it, and it has yet to pass on this release.

## The first runs

`shop.json` with 100,000 users, twelve nodes, six shards and emulated disks, at b4420fcc. The host had 32 quiet cores, and 400,000 operations a second were taken for its capacity. Each row is one run, where the aims ask for three.

| Workload and rate | Aim | Result | |
|---|---|---|---|
| `shop-region-kill.json`, 180,000 | Writable in 1.5 s, nothing refused after 3, and read p99s of 20 ms in every second of the return | 1.50 s, none, 15 ms | Met |
| `shop-region-wipe.json`, 180,000 | The same | 1.46 s, none, 7 ms | Met |
| `shop-node-kill.json`, 240,000 | Nothing refused, and 10 and 80 ms, from 1 s after each edge | None refused. The worst second's writes took 88 ms while it was away. In its return, reads took 22 and writes 175. | Missed |
| `noisy.json`, 200,000 | Writes 15 ms slower at most, and reads within 10 | Writes took 111 ms against 75, and reads 18 | Missed |
| `shop-flood.json`, 472,000 | 95% of capacity served, and admitted p99s of 20 and 120 ms | 196% was served, at 326 and 564 ms | Missed |

The causes come from other runs, on twenty cores beside other work. There, a dead region was writable after 1.44 to 1.53 s, so that aim has no margin. One return of an empty region had read p99s of 48 and 34 ms for two seconds, which was not traced.

## A node's return

Reads are within 10 ms from the second after the death, since [a new leader fetches whole batches](../bugs/load/new-leader-fetches-slowly.md). The return had three slow seconds in one run. Reads took 17 ms as the node started and caught up. Writes took 143 and 124 ms in the seconds in which, by their timing, its two leads went back.

A handover makes the writes of one round trip [take two](../bugs/replication/cut-off-home-took-writes.md). That is a sixth of the busiest region's writes for 65 ms, or 0.4% of that second's. The writes behind them in the same pipelines wait too, which would make about 1%. Ordering writes before the opening is final would halve it, but was unsafe without a model, and was not built again.

## Stalls

A build that took the machine for a third as full moved all eight leads off the noisiest nodes, and none back. The median second then had p99s of about 95 and 15 ms, against 115 and 22 in the first ten seconds. Commits were not the cause: the slowest 1% of writes spent 6.5 ms in the partner's, and 51 waiting for a leader.

The leads are left on nodes that stall for 2 and 5% of the time. With stalls of that length, 0.8% of reads wait over 10 ms for them, by arithmetic. So the aim is at the limit of this design even on a quiet host. It needs all leads on the quietest node, which would triple its load.

## Twice capacity

The rate that passes is half of what the nodes can carry, as larger batches are cheaper. So twice that rate is at the edge, and is served whole behind long queues. The generator was itself 240 ms late at p99, which counts in those waits.

The [pace](../decisions/pacing-a-flood.md) leaves such a load alone on purpose. A version that did not had p99s of 18 and 130 ms, and refused up to a third of a stand-in's writes for half a minute. Both are loads that can be carried slowly, and no node can tell them apart.

## With quick handovers

The same host and rates, at the commit "Keep answering on a robbed machine, and know a flood sooner". One run each.

| Workload | Result | |
|---|---|---|
| `shop-node-kill.json` | None refused. The worst second's writes took 188 ms just after the death was waived, and 113 in the return, with reads at 15 and 11. Seconds without any fault had up to 88 and 10, and the host stole up to 2.8 cores. | Missed |
| `shop-region-kill.json`, for 64 s | Writable in 1.52 s, none refused, and 5 ms in the return. That was before [the early canvass](../decisions/early-canvass.md). | Missed by 0.02 s |
| `noisy.json`, for 70 s | 112 and 19 ms | Missed, as before |
| `shop-flood.json` | 185% of the writes were served, at 834 and 1,467 ms | Missed |

That flood says little: the host stole 2.6 cores, and the generator was 790 ms late at p99. In its ten best seconds everything was served, at about 40 and 150 ms. So it is still a load that can be carried, and is not paced. Refusing such loads would meet this aim, and miss the whole load's, whose nodes run as near their limit.
