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

Merges and collections now rest after each millisecond of work. Together they get the same share of half the processors as of the disk: a 32nd, or a ninth for work that other upkeep waits behind. That share grows with each checkpoint that piles up behind a merge, so a merge of five core-seconds on those machines should take about half a minute and peak at 0.3 of a core. That figure is computed.

Collections had no urgency, as they could always use a whole core. They now have one, which rises as a shard's history goes from 30% dead to 70%.

The price is that lookups search more layers while a merge lasts, and that garbage stays longer after a bulk load.
