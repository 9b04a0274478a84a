# Dear calls: try briefly, then take turns in the background

## Problem

The limits let one call take 100,000 steps at its home and 5,000,000 as a local read, and reply with 64 MiB. All of it ran where it arrived: on the loop that also sends heartbeats, or on a peer's reader, and with its slot locked. One `ZINTERCARD` of a million members stalled every user of the node. A hundred `MGET`s of 56 MiB took a node with `memory = "64MiB"` to 2,219 MiB.

## Telling which calls are dear

| Option | Verdict |
|---|---|
| By command, and the sizes of its keys | A second description of each command's cost, which would drift from the first |
| Suspend a run when its time is up | Every run would need a stack of its own, and a snapshot, in case it turns out long |
| **Run it with low limits, and throw that away if it passes one** | Chosen. The runner counted steps and bytes already, and a cold run is thrown away likewise |

Only the last was built. It wastes up to 128 steps.

The first limits, 128 steps and 64 KiB for all, were too low for a connection's own reads. A pipelined `GET` of 64 KiB cost 186 µs against v0.3.0's 65, and `HGETALL` of 500 fields 320 against 168: the background needs a goroutine's stack, a new buffer and a snapshot. Connections take turns on the loop anyway, so theirs became 1,024 steps and 512 KiB. The `GET` then cost 66 µs against 63, but the `HGETALL` still 253 against 89: a cold one was submitted, met the low limits, and never got its members cached. With the same limits there, it cost 83 against 95. Calls from other processes share one queue, and keep low limits.

## Writes

| Option | Verdict |
|---|---|
| Record what the run read, and check it at commit | A busy partition never commits its dear write, and a scan's reads are ranges |
| **Park the partition's later calls behind it** | Chosen. A call touches one partition, so there is nothing to check but its header |

The sequencer had a queue for each partition already, for other regions' calls that wait for the disk. Its own cell's calls now use it too.

That moved the running off the loop, and we expected it to be enough. It was not: twelve replicas still log and apply the effects on their loops, and the lane's next entries wait while they cross. So a partition that has used its allowance now rests after each heavy write, but only while others in its lane are being served, and never for so long that a client which sends one write at a time is refused.

Six connections of one user sent a request in a loop for 4 s, beside 24 neighbours who wrote and read, on a `dev` cluster whose partner is 60 ms away. Each is one run, on a host that was busy with other work, which alone moved the idle row from 72 to 80 ms. No run had an election.

| The one user sends | Neighbours' p99 of writes; of reads, ms: in the background | With rests, pieces and a split backlog |
|---|--:|--:|
| Nothing | 72; 0.8 | 80; 2.0 |
| `ZINTERCARD` of 400,000 | 108; 2.9 | 101; 4.9 |
| `ZRANGE` of 400,000 | 88; 7.8 | 82; 4.6 |
| `MGET` of 56 MiB | 259; 185 | 192; 16 |
| `SET` of 8 MiB | 361; 72, and 13 errors | 101; 0.9 |
| `COPY` of 8 MiB | 288; 21, and 177 errors | 124; 0.6 |
| `HSET` of 30,000 fields | 186; 64 | 85; 1.3 |
| `ZRANGESTORE` of 15,000 | 166; 37 | 79; 0.7 |
| `RPUSH` of 200,000 | 152; 40 | 88; 6.5 |

The errors came from the lane's bound on its backlog, which refused whoever came next. Now only bulky writes count against each other.

A later run on a quieter host, whose idle p99 was 77 ms, gave 78 and 77 for the first two reads, 202 for the `MGET`, and 101 to 150 for the writes, still with no error. The allowance's first burst falls within those 4 s. Why the `MGET` slows writes, and hardly reads, has not been traced.

A write of 8 MiB holds its lane up for some 100 ms, so even one a second shows in a p99. To hide it, its value would have to cross before it is ordered.

## Replies

Most of the 2,219 MiB was at the shard's leader, for clients of other nodes: each reply was grown by `append`, encoded, and copied into the transport's queue, and none of that was counted.

- The budget for clients' buffers became the process's, and a reply asks it before each doubling. Reserving the exact size first would take a run to find it.
- A reply over 256 KiB goes to another process in pieces, which the receiver pulls. Pushing them would have spared the loop too, but left the bytes in a queue that nobody charges for.

That gave 1,914 and 1,324 MiB. A heap profile showed the rest: the values were cold, a brief run cannot know their size, and waiting calls had loaded 456 MiB of them before their turns. With large records left to the run that has the turn, the peak was 608 MiB. Of the hundred reads, 17 were answered, and the others got `TRYAGAIN`.

## Still open

- A large reply from another region is still encoded whole on the loop.
- A forwarded write that rests at its home keeps its room in its sender's window, where other large writes wait for it.
