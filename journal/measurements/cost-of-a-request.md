# What a request costs between its socket and the log

## Problem

The path of a request had had no work since the redesign: receiving, parsing, looking up and replying for a read, and admitting, running and answering for a write. It was 28% of the nodes' CPU in the shop, and half in the reference workload. The aim was to halve it.

**That was missed. A write's path fell by 28%, and a read's by 17%.**

## Method

`perf` sampled all twelve nodes for 7 s of `shop.json` at 400,000, half of it in the burst, with 100,000 users and emulated disks. They ran on twenty virtual cores of a crowded AMD EPYC host, built without a profile. One build differs from itself by 10% between runs there. So a small change is judged by the functions that it touches, and not by the total. Applying is not counted.

| ns | Before | After | Floor |
|---|--:|--:|--:|
| Receiving, sending and the connection's turn, an operation | 1,620 | 1,520 | 1,000 |
| Parsing, an operation | 270 | 280 | 40 |
| A read's lookup | 890 | 820 | 300 |
| Its command and reply | 690 | 440 | 100 |
| Admitting a write | 4,080 | 2,720 | |
| Loading ahead and running it | 10,220 | 7,640 | |
| Ending and answering it | 2,640 | 1,880 | |
| **A write** | **16,940** | **12,230** | 5,000 |
| **The path, an operation** | **5,860** | **4,760** | |
| All else, which other work changed meanwhile | 15,040 | 14,090 | |

Those two runs were made one after the other. With larger batches, at 1,100,000 on the reference workload, a write now takes 9.2 µs and a read 0.93, without sockets.

## Each change

Only the first had runs of its own. The others' gains are what their functions lost in the profile. They add up to a tenth more than the whole, as stalls move.

| Change | Gain, ns | Cost |
|---|---|---|
| [Input behind a write waits for the beat](../decisions/input-that-waits-for-the-beat.md) | 2,800 a write, and 110 an operation in receiving | See there |
| A list's count is checked from the strings that were appended, and long lengths take the short way | 160 a read | |
| A client that is never redirected no longer reads the table of redirects | 100 a request | |
| A record's length comes from its first line, and not from its page's size | About 50 a read. That miss was 0.7% of a node with ten million users. | One more step in a batch |
| A command is found by one comparison of eight bytes | 30 a read, and 70 a write | |
| A connection counts its calls by slot only once a read asks | 400 a write | The first such read walks the queue |
| The router trusts that count, and keeps none of its own | 430 a write | The simulation has no server, so it still uses the router's |
| Pending writes reuse their memory | About 450 a write | About 24 KiB more for each lane that has been written |
| The sequencer takes the header that the forwarder has read, and the command its fence | About 400 a write | |
| Loading ahead: the window's count for the slot, the stream's bucket, a call's words and what its end needs | About 550 a write, less 200 for the loading | |
| Patches compare 64 bytes at a time | 150 a write | |
| Removals are in maps of integers | 50 a write | |
| A payload is not copied on its way to the pending writes, nor a long word to its digest | About 100 a write | |

## Commands that the workloads lack

| | Before, µs | After |
|---|--:|--:|
| `MGET`, `EXISTS` or `HMGET` of twenty, among 500,000 in one partition (`BenchmarkManyNames`, two runs each) | 12 to 16 | 4 to 9 |
| `MGET` of ten partitions, on one node (all nodes' CPU, under `valkey-benchmark`) | 43 | 10 |
| The same, on three | 131 | 25 |

The first loads its names together. The second makes a plain read of each key, so they share a lookup and a message.

A read of one member of a large collection still takes 3 to 6 µs, against one for a small one. It is tried as a plain read, and then runs in a transaction, whose misses do not overlap.

## What did not work

| Idea | Result |
|---|---|
| Leave clients' sockets for 2 or 3 ms in place of one | Switched every 3 s within a burst: 8.8, 8.7 and 8.65 cores, which is within the noise. The read p99 rose by 0.1 and 0.3 ms. |
| A filter of each slot's headers, to skip their lookup | Not built. It would save about 1%, but 64 bits are full with the 150 headers that a slot has among 40 million users. |
| Load ahead with real loads, or into the second-level cache | Slower, or less often in time. |

I expected loading ahead to remove each miss that it named, and at first it removed about half. **The processor drops prefetches when hundreds are asked for at once.** In a loop in C, 7 to 30% of records of twelve lines still missed. Asking twice took 28 lines from 210 ns to 177 in one run, and from 300 to 170 in another. So a batch now does.

Stalls also move. A store to cold memory costs nothing until the next lock, or the next load that cannot be forwarded. So taking out one lock only charges the line after it.

## What is left

About 300 functions take under 60 ns each, and together two thirds of a write. Running 13 writes at a time in place of three took that stage only from 7.9 µs to 6.2, so most of it is paid for each write and not for each batch. No layer is over a fifth: the commands take 2.1 µs, the server 1.9, the store and its table 2.2, the router and the forwarder 1.8, and the cell and the sequencer 1.5. Halving that needs fewer layers, or a build with a fresh profile, which was not timed.

Of a send's cost, over half is the receiver's side of the loopback device.
