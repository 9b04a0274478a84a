# Sick leaders: one comparison, by the same measure on every member

## Problem

Raft keeps a leader for as long as its followers hear it. One that had lost its route to the other regions refused its shards for five minutes of a script, and would have for ever. So did one that had been rebuilt during a split, and lacked the entries that the other half needed. A slow one held its users up without limit. The bar was 5 s for any one fault of a node, with no takeover, so a new leader must be heard abroad within the lane's lease of 1 s.

## Options

| Option | Verdict |
|---|---|
| A leader that is isolated, slow or incomplete steps down | It cannot tell its own fault from its region's. When a region is cut off, the lead would go round and round, just as the cell has most to do. |
| Compare what leaders achieve, by trying each member in turn | Each trial of a sick member costs its users a second. |
| Every node probes every region ten times a second | Always ready, but about doubles an idle node's frames between regions. |
| **Members measure the same things, and probe only while the leader asks** | Nothing while all is well, except one probe in 20 s that keeps the connections open. |

The measures are the node's, not the leader's: which regions answer it, how late its turns come, and how long its syncs take. A leader's own letters would not do for the first. They also fail when the *other* region's leader is the sick one, and then both cells would hand over.

Reach is a pair of bounds, since a far region's answer takes 180 ms. The leader hands over once a member is known to reach more regions than it possibly can. That is true of the real counts, so two members cannot each seem better than the other.

A node may be ill only while it leads. It then looks well as a follower, so the rest before it is preferred again doubles each time. Such a node led at most eight times in five minutes.

## What failed

Of 2,500 seeds with a lasting fault, 18 failed the first version.

| Seeds | Cause | Change |
|--:|---|---|
| 9 | Turns of 160 to 340 ms leave a leader half a lease. It sent too few beacons, and lost its lane before two windows of a second had shown it to be slow. | Two turns in a row that are 120 ms late count at once. |
| 6 | Both other members had been rebuilt, so neither counted as settled, and a leader without a route kept the lead. | Being complete is a measure of its own, which reach outranks. |
| 3 | The slow member had the only good log, and campaigned again before it had read its votes. | The interval grows with its delay, and a leader without a lease stays while nobody could succeed it. |

It also moved the lead when that could not help:

| Script | Handovers | Cause | Change |
|---|--:|---|---|
| Five bursts of writes on three equally slow disks | 4 | The members' windows begin at different times, so the leader could see a burst a second before another did. | Delay is a pair of bounds too. The leader's better window is set against a member's worse one. |
| Five minutes of a load that slows whichever node leads | 283 | The rest kept a member from being preferred, but not from seeming quick. | A member that rests is taken to be as slow as when it gave up. |

A leader that gives up also tells its followers, so that they need not wait out their loyalty. With that and 250 ms in place of 500 without a lease, one that cannot hear its region is replaced before the other regions' leases end.

A clock that keeps jumping had its own way of stepping aside for a few commits. It is now a delay like any other.

## Faults during a move

Long runs found four more, each in about one seed of 20,000, and each needed a cell that was changing its members just then.

- A leader did not judge itself while a change was under way, and a slow one always had a change under way. It now does.
- A new leader could commit its own removal, and leave without a word. The rest then needed three votes of four, one of them from the slow node. It now sends a last heartbeat, which has the members. The script for the first fault found this one.
- A leaving leader handed over to a member that lacked kept entries, which handed back: 456 times in 30 s. The leaver now stays while even its best successor is resting for that reason.
- A newcomer waited four seconds for a deposed source. It now waits one, and longer the more it has already copied.

## Overload

Twelve nodes on four cores, offered far more writes than they can take, held about a hundred elections in ten seconds. Each node was late by turns, so each leader found a member that seemed better, and a new leader was colder and later still.

| Option | Verdict |
|---|---|
| Send and answer heartbeats outside the loop (tried in `daf4451`) | A stuck loop would keep its lease until a watchdog fired, so failover would take a second rather than 300 ms. And the lease would no longer prove that the loop runs. |
| Tell load from illness by the processor time that the node gets | A system call and a rule more. A node that is starved by its neighbours' load still looks ill. |
| **Keep turns short, and hand over only to a member that is idle and warm** | Calls get a millisecond of a turn, clients the loop's spare time, and every other message goes first. A node's own load then no longer makes it late, so nothing is needed to recognise load that would follow the lead. |

I had expected to need the first. With short turns and the admission window alone, 300,000 operations a second on those four cores caused no election and no `UNKNOWN` in 20 s, so it was never built for good. The rule on idle members is for nodes that are starved unevenly. It does not apply to a leader without a route, or with damaged data: any other member is better than that.

## On separate machines

Leases had lapsed there on nodes that used half of their cores. I tried to catch that on nine machines of four cores: a bulk load of 1.2 million users, nine in ten of them in one region, and then 120,000 operations a second, half of them writes. Each build ran once, the newer first and on untouched memory.

| | Leads handed over | Leads given up | Bulk load | Write p99 |
|---|--:|--:|--:|--:|
| v0.3.0 | 23 | 8 | 26.4 s | 900 ms |
| With short turns, the window and the rule on idle members | 0 | 0 | 32.4 s | 142 ms |

The generator sat in one region, so the p99 includes its trips to the others.

I had guessed at the machines: stolen time, or first touches of memory that hold up the collector's pauses. Neither showed. A process that slept beside each node was never 50 ms late, no pause lasted over 7 ms, and the mean sync took under 4 ms.

All the handovers were in the far region, which had few clients. Whichever of its nodes led was found slow within 3 s and passed everything on, so the lateness came with the lead, from work on the one goroutine that also answered heartbeats. That goroutine is a quarter of such a machine, which would explain trouble at half load. But no lease lapsed in this run, and I had no trace of those nodes, so which work it was is not known.

## Load, told from illness after all

Short turns were not enough. On twelve machines of four cores, v0.4.0 handed a lead over as "slow" 437 times in two runs of `sale.json` at 275,000 operations a second, preloads included, with no fault. Leaders used 1.2 to 2.2 cores, and their followers, which had no clients, were idle and warm, just as the rule asked. So a busy node gave all its leads to one neighbour, which was then twice as busy.

Both measures were load in disguise. A turn's calls have a deadline, but reading, applying and answering have none. And a sync is timed until a turn notices its end: the nodes saw means of 2 to 10 ms from devices that took about 0.2.

| Option | Verdict |
|---|---|
| Bound every kind of work in a turn | Worth doing for latency, but the next unbounded step would bring the storm back. |
| A thread with no work, which times its own waking | It wakes on time beside a reactor that is blocked, and late whenever Go's threads are all taken. It also costs an idle node its wake-ups. |
| Never hand over while busy | A starved node is busy too, and that is the case that the rule is for. |
| **Take the process's processor time off each late turn** | What is left is time in which the node could not run. |

So the option that the table under "Overload" rejected is in after all, beside the rule on idle members, which still covers nodes that starve each other. It costs a system call a tick, and one for each turn that is over 10 ms late. The disk's mean is excused up to the longest such work in its window, as no completion can have waited longer than that. A slow disk under load therefore still counts.

The price is that a processor which has merely become slow looks like load. Such a leader keeps its cells for as long as it keeps its lease.

`TestLoadMovesNoLead` gives the simulation's turns a cost, and fails with the old measure.
