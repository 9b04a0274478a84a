# Upkeep has a pace of its own

## Problem

On twelve machines of four cores, with writes tripled, refusals came in episodes. Many began with a merge of Pebble's, which took 0.6 of a core and 200 MB/s for eight seconds. In `orders.json`, collections did the same to the p99 of reads. [The one pace](saving.md#one-pace) had three faults.

- It counted only the disk's time. The processor's time between two steps counted as rest, so on a fast disk a merge never rested.
- All work shared one urgency. When a checkpoint fell behind, merges and collections lost their rests too, just when the node had least to spare.
- All work shared one queue of turns. A collection's lookups were one step of many milliseconds, whose rest held up the checkpoints, and so made them urgent.

## Options

| Option | Verdict |
|---|---|
| Lower the threads' priority | Tried on those machines, with no gain. A goroutine also keeps one of the runtime's few processors for up to 20 ms, whatever its thread's priority. |
| A limit in bytes a second | It needs a setting for each kind of machine. |
| Pace checkpoints by processor time too | By arithmetic they would always be a third urgent, with 100 MB a replica waiting in memory. Not built. |
| **Give upkeep its own allowance of the disk, and one of the processors** | Chosen. |

Merges and collections now rest after each millisecond of work. A collection gets a ninth of half the processors. It had no urgency, as it could always use a whole core, and now has one that rises as its shard's history goes from 30% dead to 50%. We began with 70%, and a bulk load of orders then left folders of 2.6 GB for about 1 GB of data.

## One allowance for all merges failed

The commit "Pace merges and collections by processor time, and by their own urgency" gave all of a node's merges one share, by the urgency of the worst shard. For one shard that computes to a peak of 0.3 of a core. But on the twelve machines a follower still went from 0.55 to 1.4 cores for 10 to 20 s in every 80. Its twelve shards came due together and shared the allowance, so none finished until the first was so late that it hurried them all.

Each merge now has its own allowance, of a 64th, and goes by its own shard's backlog. A test plays that case on a virtual clock, and the peak stays under a third of a core. It has not been run on the machines.

The price is that lookups search more layers while a merge lasts, and that garbage stays longer after a bulk load.
