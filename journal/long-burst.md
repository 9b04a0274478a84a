# Saving through a long burst

## Problem

On [48 machines](whole-load.md#all-40-million-users), 900,000 writes a second for ten minutes had 15% refused, although a burst of 70 s had none. A node then applies 225,000 writes a second in twelve shards. It took 1.7 to 1.9 cores, and saturates near 1.9.

## Where the time went

`go test ./internal/lab/storebench -bench Burst -benchtime 1x -burst-shards 3` gives a store ten minutes of such a shard's writes, with JSON orders and all upkeep. It ran on three cores of a busy AMD EPYC host, with its files in memory. Its runs differ by about a tenth. The last column is the mean of twelve separate machines, in the fifth minute of a burst.

| Part | ns a write, with checkpoints of 28 MiB | Of 112 MiB | Cores of a real node |
|---|--:|--:|--:|
| Applying | 580 | 630 | 0.24, and 0.07 for decoding and checks |
| Compressing orders | 260 | 260 | 0.08 |
| The rest of checkpoints | 520 | 460 | 0.16 |
| Merges | 325 | None came due | 0.05 |
| Indexes of `ONCE` ids | | | About 0.01 |
| Evicting, and closing gaps in memory | | | 0.02 |
| All else: clients, running writes, peers, the log | | | 1.2 |

**My first guess was wrong.** I took merges and small checkpoints for the cause, and the benchmark agreed. But the machines never had small checkpoints. They had 1 to 2 GB of unsaved writes, so each shard's backlog stood near its limit of 160 MiB. One node's log had grown to 2.7 GB, past `kept_log`.

Their samples showed why that mattered. For 5 to 10 s in every 45, a node took 0.4 of a core more, its turns ran late, and its region refused requests. At their calm share of the disk, checkpoints ran at about half the rate that the writes needed. Their urgency stayed near zero until a backlog was two seconds from its limit. All twelve then hurried at once, and so began the next round together.

## A schedule for each checkpoint

A checkpoint now has to keep step with the writes behind it, much as PostgreSQL spreads its own. Its urgency is the share that is due less the share that is done.

To compare designs, a variant of the benchmark gave twelve shards their writes in real time for 130 to 150 s, on a disk that took 1 ms for 256 KiB. Saving took about 0.2 of a core on average.

| | Most cores for saving, over 2 s | Most unsaved, MiB |
|---|--:|--:|
| Urgent only near the limit | 1.10 | 2,518 |
| A schedule, and longer rests for each checkpoint | 0.66 | 1,781 |
| **Also one allowance of processor time for all of them** | **0.43** | 1,609 |

Checkpoints take turns on the disk, so they still end together, and their last fifth does not wait for the disk at all. One that had failed to get a processor within 250 ms also never rested again. The shared allowance covers both. It applies only while the machine is over 70% busy or the node's turns run late.

The price is that checkpoints give way less to a disk that is congested for some seconds. They stop resting at half of the backlog that they once did. The last checkpoint of a bulk load also ends at the load's pace.

## The other changes

| Change | Gain by itself | Price |
|---|---|---|
| In a burst, up to 128 MiB gather for a checkpoint | Saving falls from 1,184 to 759 ns a write on a fast disk. Checkpoints save 60 of that, and the rest is merges that come later. Nothing on the machines above. | A restart during a burst replays about half of `kept_log`. At the usual peak nothing changes. |
| A busy node puts merges off for up to 32 more checkpoints | By the profile, 0.05 of a core, and more later in a burst | Some GB of disk until the burst ends. It is not done once the disk is filling, and a leader whose lookups suffer still merges at once. |
| Load ahead the memtable's entry that a write replaces | Applying takes 13% less, with the two ways alternating every 16 entries of one run | |
| Keep the sizes of the tables' pages in one array | Reading them took 0.06 of a core on the machines. They had been at the start of each 64 MiB arena, so a hundred of them competed for the same few cache sets. The benchmark shows no gain beyond its noise. | |
| A leader counts its own users' new orders as read. Three quarters of those that it caches are other regions'. | 38 reads of the disk a second against 103, in one run each of twelve nodes with 32 MiB and 20,000 users | A stand-in has fewer of a dead region's orders in memory. |
| A busy node lets gaps in memory grow twice as large | By the profile, up to 0.02 of a core | A tenth more memory |

A first version held merges back by giving Pebble a negative concurrency. Pebble remembers that number, so a merge that was asked for then waited for ever. Its test found that, and the scheduler now does the holding.

## On twelve machines

One run of five minutes had all these changes but the one for local users' orders. The hosts took 0.1 to 1.8 cores from the nodes that were sampled, so it compares only roughly with the earlier run. Three regions refused 0.04, 2.6 and 3.4% of their writes. **So the burst still does not pass.** The fourth had just been restarted, and refused 38%, in part through [a fault of its own](bug-lookups-after-a-restart.md).

In one node's samples the regular episodes were gone. Saving still rose for a second or two now and then, and most late turns came as the host took time or the node had a fifth lead.

| Thousandths of a core, for each node | Before | After |
|---|--:|--:|
| Merges | 45 | 7 |
| Checkpoints | About 235 | About 235 |
| Applying | 237 | 223 |
| Finding a block's size, in those two and in reads | 62 | 34 |
| Evicting, and closing gaps | 23 | 10 |
| The whole process | 1,807 | 1,748 |

## What failed

| Idea | Result |
|---|---|
| Match orders against the dictionary in whole strides, without branches on lengths | 1,195 ns an order against 1,069 |
| Look for matches at every second byte, and only for those of eight bytes | 23% less time, for 5% more bytes for as long as the order is kept |
| LZ4 for entries | With JSON it decodes in 0.75 µs an entry against Snappy's 1.6, but encodes in 7.9 against 5.1. Over twelve copies it saves 31% with JSON, and costs 29% more with noise. MinLZ and S2's decoder were like Snappy. |
| Load the index before the free blocks, or load its next line too | Within 2% |

## On one host

Three workloads ran once each with twelve nodes on one 32-core virtual machine, built without a profile. All failed. The machine's host withheld 1.6 to 3.7 cores on average. Its disk took about 350 MB/s, at 20 to 35 ms a write, for some 25 s in every 35. In between it took up to 1,000 MB/s. The earlier build did not run there, so these say nothing of the changes.

| Workload | Operations a second | Requests refused |
|---|--:|---|
| `shop.json` | 400,000 | 5.9 million, nearly all in its minute of tripled writes |
| `sale.json` | 400,000 | 2.2 million, all after its burst began |
| `tripled.json` | 825,000 | 41 million in two minutes, also while the disk was fast |

The shop's logs alone need 510 MB/s for their values. So neither pacing nor putting checkpoints off can carry it on such a disk.

## What is left

Saving and applying now come to about 0.5 of a node's cores by these figures, so the store alone cannot bring a node down to 1.4. Its largest remaining costs are waiting for memory as each copy applies a write, and compressing each order twelve times.
