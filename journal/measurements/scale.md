# Many small nodes, or fewer large ones

Larkspur's load was to fit on 192 cores. Shards are independent, so the first guess was that the shape of the machines would not matter, and that 96 nodes of two cores would give the most disk. That was wrong. [Sizing](early-scale.md) describes the machines and has the final figures.

## The options

Twelve nodes, with the data in memory. Each cell is the write p99 in ms.

| Operations a second on a node | One core (`91fe0af`) | Two cores (`e546b40`) | Four cores (`91fe0af`) |
|---|---|---|---|
| 400 | 78 | | |
| 1,000 | 104 | | |
| 5,000 to 5,750 | | 105 | 73 |
| 15,000 to 17,250 | | 156 | 73 |
| 20,000 to 23,000 | | 563 | 74 |
| 35,000 | | 3% answered | 81 |

The builds differ, and the two-core run shared its hosts with others of ours, so the middle column overstates the gap. Its cause is clear all the same. A node's cost hardly depends on its load: twelve used 6.6 cores at 55,000 operations a second and 8.5 at 220,000. Most of that is packets, syncs and wake-ups, whose number the pace of proposals sets. The tunnels charge as much again for the same packets, so a two-core machine was two-thirds busy before it had done much work. The large runs therefore used four cores.

Two ways of buying latency were tried side by side on four cores, as throwaway switches, and neither was kept:

| Write p99 in ms, at operations a second | 12,000 | 48,000 | 192,000 | Cores, on average |
|---|---|---|---|---|
| As it is | 73.7 | 73.6 | 74.6 | 5.7 |
| Both followers get entries at once | 75.4 | 73.9 | 76.5 | 5.8 |
| A quarter of the pause between proposals | 69.5 | 70.3 | 74.9 | 6.2 |

## What the runs found

**A flood cost leases.** Each generator's preload kept 48 MiB in flight. On two-core nodes that was seconds of work: leases ran out, lanes changed hands, and in 512 MiB the nodes were killed for lack of memory. The preload now keeps 1 MiB in flight for each server, which only spares the benchmark. The product's answer is in [overload](../decisions/overload.md).

**Cold reads starved the protocol.** With 40 million users, 48 nodes answered 1,650,000 operations a second, but offered 2,750,000 they answered 117,000. A node's syncs fell from 800 a second to about ten, so its turns were taking over 100 ms, and leaders lost their quorums. A third of the profile was lookups in Pebble, some of them inside the turn, which ran up to 1,024 calls for each shard. No run with the data in memory had shown this on four cores. `f9ce856` bounds a turn by time. With it, 96 nodes took the whole load, but a burst still set off elections that went on after it ended. [The second round](#the-second-round) went back to 48 nodes.

**Two reads were too old.** In those elections, two reads of one user's balance, without a token, showed fewer payments than `bench` thought they were owed. Nothing was lost. The cause is not established. One candidate is that the visit had earlier read through another region, whose copy was newer, and then moved to a node that knew nothing of that read. The promises allow that without a token, and now say so. Looking for others turned up a real gap: a former leader could apply an entry, and confirm its write, before a saturated successor had. `64b18af` closes it. Which of the two it was is not known, and the run was not repeated.

**Generators did not scale either.** A part owned every n-th user, so every generator talked to every node of its region. Parts now own ranges of slots. They also all asked the same node for the slot map, and now pick one at random. The first generator still polls every node's metrics each second; that was switched off for the runs on 96 nodes and more, and the preload's patience was raised to two minutes.

**Runs disturb each other.** Twelve nodes showed 76 to 104 ms, in no order of rate, while another cluster was being loaded on neighbouring machines. On the same machines, later, they showed 73 to 85 ms, rising with the rate. Time was lost looking for the cause in the product.

## The second round

By then the host no longer read the disk, and every queue refused promptly. With full-size orders, 48 nodes that were offered 3,300,000 operations a second answered 91% of them and held no elections, where before they had answered 1%. Each large run was first rehearsed on twelve nodes with a quarter of the users and load, which gives a node the same work.

**Stalls of a second were page faults.** One node at a time stalled, and the first guess was the garbage collector. But the stalls fell in the intervals in which a node's resident memory grew, and the first touch of a page took 9 to 14 µs on these machines. Huge pages took the rehearsal's write p99 from 868 to 110 ms, and its CPU from 16.7 to 14.6 cores.

**The rehearsal flattered.** With 100-byte orders everything fitted in memory, and the burst refused 20% of writes with no elections in 30 s. The full-size burst ran for 120 s, refused 33%, and cost 169 leads to silent quorums. The machines were full by their hosts' count, which the guests' own figures did not show.

**Shorter rounds bought nothing,** even with hops of a millisecond. Two clusters of twelve ran side by side. The second had smaller generators, so the comparison only shows that there was no gain to be seen.

| Write p99 in ms; cores, at operations a second | 69,000 | 138,000 | 276,000 | 552,000 |
|---|---|---|---|---|
| Rounds of 4 ms | 82; 7.4 | 80; 8.1 | 86; 9.6 | 96; 12.0 |
| Rounds of 2 ms | 88; 8.1 | 91; 9.5 | 95; 10.8 | 112; 12.8 |

### Changes that the runs led to

**A restart waited for a compaction.** The first round saw one restart of 11.9 s. Now a whole region took from 24 s to over two minutes, and a stack dump showed why: while it opens, Pebble may start a compaction, and then waits for it before it looks for obsolete files. Pacing had made compactions far longer. Allowing none until the store is open brought 48 restarts to between 0.2 and 1.2 s. The first attempt gave Pebble a limit of zero, by which it divides.

**Batches scale with memory.** In a bulk load under 768 MiB, up to 190 MB of the heap was frames from peers, which the logs' recent entries keep alive. No node died, but one reached 705 MiB in the first 50 s. With batches of 256 KiB instead of 1 MiB, the highest in a whole load was 590 MiB. The fixed limits on the transport's and the server's buffers were the first suspects, and were not reached.

**Two savings in a burst** came from the rehearsal's profile. The log kept one idle buffer where two take turns, which made 17% of all bytes allocated. And a quarter of the host's time went on retrying held calls, many of which a gate still had no room for, so the measured build passed over those without touching them. Neither change was timed on its own. The first was kept, and the second, which adds more code, was not.

### What is still open

- A disk that is too slow for the log costs leads. The gates' slack is 384 KiB for each lane, and a node logs 48 lanes, which is 3.6 s of a disk that writes 5 MiB a second. Syncs did take about that long, but a smaller slack was not tried.
- A region that returns under a load of 1,100,000 operations a second refuses some of its users for 12 s or more.
- `bench` asks a region's nodes for their readiness one after another, so across a long link it overstates the time: 22 s for 50 nodes. Sizing gives the times measured on the nodes.

### Runs that were thrown away

Three runs reported many wrong answers, and the harness caused them. In two, a script erased the nodes after the preload. In the third, `bench` was made to skip its preload and use an earlier process's, although each process salts its payloads differently; that run's logs were not kept, and its repeat with a preload had none.
