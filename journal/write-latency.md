# Where a write waits, beyond its round trip

**Decision.** Nothing changes. Pinning a reactor to its core while it slept gained 3 ms in one trial, and nothing in a larger one, so it was taken out again.

## The problem

At 1,100,000 operations a second on one host, the write p99 was 78 to 81 ms. The round trip is 60 ms, and the aim is 70. At 2,200,000 it was over 100 ms, although a fifth of the nodes' cores were idle.

Unless a section says otherwise, figures are from twelve nodes on a 32-vCPU AMD EPYC virtual machine with one disk, built without a profile, under the reference workload with 200,000 users. No run gave a wrong answer.

## The budget

A trial build noted when each message was encoded, sent, read and handled. All nodes share the host's clock, so a script could follow every batch of the 60 ms pair for about five seconds. Each cell has the mean in ms, and then the mean of the slow batches, those between the 96th and the 99.5th percentile. Tracing slowed the nodes a little. The run at 2,200,000 allowed two reactors a node, and had three of the trial settings below.

| Stage | 1,100,000 | 2,200,000 |
|---|---|---|
| Four frames wait for the end of their sender's turn | 0.2, 0.4 | 0.6, 1.2 |
| They wait for their receiver to read its socket | 1.5, 3.1 | 2.3, 5.2 |
| They and the sync's end wait for their shard to run | 0.8, 1.5 | 1.1, 2.1 |
| The partner waits for its beat, and proposes | 0.5, 1.1 | 0.7, 1.1 |
| Its follower waits for more entries, or for an earlier sync | 0.6, 1.0 | 1.0, 1.6 |
| The follower's sync | 1.3, 1.9 | 2.0, 2.8 |
| The partner's own sync, if that is slower | 0.2, 0.3 | 0.5, 1.5 |
| The home's commit, if that is slower | 0.7, 2.3 | 1.4, 3.4 |
| The partner acknowledges, and the home applies and ends the calls | 0.4, 0.7 | 0.9, 2.0 |
| **From shipping to the calls' end** | **6.2, 12.4** | **10.4, 20.6** |

The rest is timed for each request, so these have the mean or median, and the p99:

| Stage | 1,100,000 | 2,200,000 |
|---|---|---|
| The generator sends late | 0.5, 2.6 | 0.7, 31 |
| A connection waits for its turn, once each way | 0.3, 2.8 | 0.4, 5.6 |
| The write waits for its beat | 2.1, 5.6 | 2.5, 9.9 |

No stage dominates. The disk accounts for a third of the batches' mean, and waiting for a thread to look for over a third. The home's commit consists of the same two. The beat, the generator's tick and the slower of two commits add up to over 10 ms at the p99, so 70 ms needs a quicker disk.

Three guesses were wrong. Slow batches do not bunch at the tenths of a second, when far regions and third members get their entries. They are hardly more common during checkpoints. And the collector was marking for only a tenth of them.

## Threads wait beside idle cores

`perf` recorded one second of the scheduler's events at 2,200,000. This is how many reactors were waiting for a core, on average:

| The reactor | Behind another reactor | Behind another thread | For an idle core to wake |
|---|--:|--:|--:|
| Had been woken | 1.00 | 0.17 | 0.15 |
| Had been preempted | 1.25 | 0.56 | |

**For 99% of that time, some other core was idle and had nothing queued.** The kernel takes a wake-up from a socket as a hint that the sender is about to sleep, and may put the receiver on the sender's core. A reactor goes on working after it sends. Probably the kernel also passes over halted virtual cores, which it takes for preempted ones. That was not checked.

## Pinning

This describes the commit "Wake a busy reactor on the core that it slept on".

A reactor cannot simply be given a thread and a core. Its clients' coroutines move between threads, which Go forbids on a locked thread, so it changes threads some twenty times a second. New threads would inherit a lasting affinity. And nothing tells a node which cores its neighbours use.

But the kernel places a thread as it wakes, so it is enough to be pinned while asleep. A reactor pins itself to whichever core it is on. While it runs, the kernel can still move it, or its rival. If its timers fire 250 µs late on average, it lets the kernel place its next eight wake-ups.

A trial build changed its settings every 3 s at 1,100,000. Each row has the medians of six seconds. All but the first also had smaller batches for far regions and third members, and a slower balancer.

| Setting | Cores | Write p99, ms | Read p99, ms |
|---|--:|--:|--:|
| As it was | 9.6 | 81.0 | 8.0 |
| Not pinned | 9.5 | 78.6 | 6.8 |
| Always pinned, to cores assigned from outside, with short time slices | 9.5 | 79.7 | 8.2 |
| Pinned for every sleep | 9.3 | 79.5 | 7.2 |
| **Pinned for a sleep, unless timers are late** | 9.3 | 75.2 | 5.2 |

Pinning and unpinning take four system calls, and 7 µs on a crowded machine. So a reactor does it only if it works for 100 µs between sleeps on average, which leaves out one that serves a single waiting client. It takes its affinity back from a thread that is never pinned, so `taskset -a` still moves a running node. One risk remains: if a real-time thread or the hypervisor takes the core during a pinned sleep, the reactor waits for it.

### A larger trial

Six seconds a row were too few. So another build drew twelve switches anew each second, for 63 s at 1,100,000, and each one's effect was fitted. The worst fifth of the seconds was capped. The standard errors are 1.5 ms, 0.2 ms and 0.3 cores.

| Switch | Write p99, ms | Read p99, ms | Cores |
|---|--:|--:|--:|
| **Pinned sleeps** | -0.2 | -0.4 | 0.0 |
| They back off for longer on a crowded core | -0.9 | -0.3 | 0.0 |
| They are rare for a reactor that has no timers | -0.9 | +0.1 | 0.0 |
| No pause between passes | -0.5 | -0.1 | +0.2 |
| Clients get a quarter of the time in each pass | +0.3 | +0.5 | +0.2 |
| Followers apply for half as long at a time | -3.2 | -0.4 | +0.6 |
| The third member gets its entries every 32 KiB | -1.5 | -0.4 | -0.2 |
| Short time slices for the log's thread | +0.1 | -0.1 | 0.0 |
| And for reactors | +0.8 | 0.0 | -0.7 |
| A late batch waits at most 1 ms for a beat | 0.0 | -0.3 | -0.3 |
| A sync waits a third as long for more entries | +0.8 | +0.2 | -0.1 |
| Peers' messages are answered before writes run | +0.3 | +0.1 | 0.0 |

**So pinning did not shorten writes,** and is not worth its risk. No effect is much over twice its error. Shorter applying and smaller batches for the third member are the two to try again.

The median second had a write p99 of 75.5 ms, but the whole run had 188, as commits stalled in some seconds. The same trial at 1,650,000 refused 3% of writes, and was too noisy to fit. There, syncs had a p99 of 46 ms and commits of 369, while reactors' passes had 2.1. So in long runs the shared disk probably matters more than any of these switches. That was not confirmed with folders in memory.

## What failed

| Idea | Result |
|---|---|
| Short time slices for reactors and the log's thread alone, with the other threads as they were, under `SCHED_BATCH` or under `SCHED_IDLE` | Write p99s of 83, 77 and 80 ms against 77, with six nodes on five cores of a shared machine. |
| `sched_yield` after each pass | 78 ms there. |
| Beats twice as far apart while commits take over four of them ("Space beats out while commits take several of them") | On twelve separate machines, wider beats first seemed to save 5% of the CPU at no cost in latency. A second trial there showed no gain. |
| A cheaper generator: a short way to parse strings, no copy of each new operation, no search for recent orders, and the slot map loaded ahead | Those parts of its profile fell by about 3% of the whole. `BenchmarkGenerator` did not show it: 2.4 to 2.6 µs an operation, against 2.5 to 2.7. Not kept. A third of its time is in system calls. |

## What limits the rate

- **At 2,200,000 the generator is nearly full.** Its eleven workers took 6.2 to 6.9 of their eight cores. It was over 30 ms late at the p99 in every such run, though the hypervisor or tracing disturbed each. A collection may add to that, as it comes about every ten seconds and takes every idle processor.
- **So is the disk, probably.** Over 67 s at that rate, syncs had a p99 of 68 ms, and 6% of writes were refused. That run went through seven trial settings, and the hypervisor took 1.2 cores.
- **At 3,300,000 the cores run out.** The generator took 10.4 of its twelve and the nodes 17.1 of their twenty, and 27% of writes were refused. Clients' requests were 41% of the nodes' profile, applying 20%, and running writes 12%. Sleeping, scheduling and polling were under 5%, so no change to waking would be enough.
