# An idle node cost over twice as much

## The problem

Once the first reactor [slept in its own epoll set](../../measurements/flat-profile.md), an idle node took 4.7% of a core, where it had taken 1.8%. Reading the processor time of six idle nodes for 5 s showed it.

A reactor began to keep its processor after any sleep of under 5 ms, and went on until one lasted 15 ms. That suited the later reactors, which have no work at all when they are idle. The first one has ticks and heartbeats. The runtime keeps checking on a thread that holds a processor, and on one that blocks in a system call.

## The fix

A reactor keeps its processor only while it has lately worked for about a tenth of the time. Otherwise it waits in the runtime's poller. The runtime watches a second epoll set, which passes on the reactor's events only while that is quiet. Adding and removing the reactor's set instead would have the kernel visit every connection each time.

| | Before the change | After it | Now |
|---|---|---|---|
| An idle node on three cores, in % of one | 1.8 to 1.9 | 4.7 | 1.9 to 2.4 |
| On one core, with `GOMAXPROCS=1` | 1.4 to 1.7 | 3.0 | 1.6 to 1.8 |
| Servers' cores at 1.1 million operations a second | Not run | 12.7, 10.4, 10.1 | 10.6, 11.1, 10.0 |

The host took time from those runs, and only the last met its p99s.

The first version did not yield as the reactor became busy, and its slowest read and write each took 16 ms. The likely cause is that the reactor's thread had been the one to watch the runtime's sockets and timers. It now yields once. With bursts of 150 requests after pauses of 40 ms, the slowest read then took 3.2 and 4.6 ms, against 6.7 and 4.8 without the fix.
