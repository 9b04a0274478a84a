# The whole load on separate machines

## Questions that one host cannot answer

One host has room for neither the users nor the disks of the main job, and its network is a function call. The smallest cluster with the main job's load on each node has twelve nodes of four cores, 10 million users and 825,000 operations a second.

1. What do such machines allow a write at best? `bench machine` times bare writes on them.
2. Where does a node's time go with 10 million users, twelve shards, TLS and a real network? One host's profiles, with 300,000 users and six shards, may point at the wrong costs.
3. Do the peak, the burst and the faults pass there?

## The machines

Each node and each of four generators had a virtual machine of four AMD EPYC cores and 16 GiB. Their host took 0 to 33% of a machine's time. Their network runs in software on the same cores, and took half a core of each.

Bare writes, at this load's bytes and with no reads, ran for 20 s after a warm-up:

| Round trip to the partner | p50 on each of six machines, ms | p99, ms | p99 of the worst 10 s, ms |
|--:|---|---|---|
| 60 | 69 to 75 | 98 to 148 | 105 to 245 |
| 30 | 36 to 40 | 50 to 65 | 54 to 69 |

So these machines do not allow 80 ms on a path that waits for one follower and one partner. A first try had no warm-up and the kernel's default settings, and showed p99s of 154 to 374 ms. The probe is no strict floor: it takes 0.7 cores, as it sends each batch by itself, and it does not hedge. At half of the load Homestead's p99 over all regions was 102 ms.

## Before the node's redesign

One run, in consecutive phases, with TLS and default settings. No answer was wrong.

| Reads, writes, as shares of the peak | Seconds | Write p99, ms | Read p99, ms | Refused |
|---|--:|--:|--:|---|
| 0.5, 0.5 | 20 | 102 | 23 | None |
| 1, 1 | 50 | 213 | 191 | 0.01% of reads |
| 1, 3 | 30 | ∞ | ∞ | 21% of writes, 11% of reads |

At the peak a node used 1.2 to 1.8 cores, and a quarter of its machine was idle. One host had hidden the largest single cost: 15% of the profile was lookups in Pebble, since the carts, balances and headers of 10 million users did not stay in the default 4 GiB. Shards took 32%, clients' connections 21%, and checkpoints 6%.
