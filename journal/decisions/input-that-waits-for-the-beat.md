# Input that waits for the beat

## Problem

In the shop a write took 15.6 µs between its socket and its reply, without applying, where a loop runs and applies its command in about two. No function stood out. One that only draws a random number took 60 ns. Clients' writes came every millisecond, so a shard ran about three at a time, and fetched some 300 functions into the processor's cache for them. They then waited for the beat anyway.

## Options

Each figure is from `perf` over 7 s of `shop.json` at 400,000, on twenty cores of a busy host. Runs were made in pairs.

| Option | ns an operation, on a request's path | Verdict |
|---|---|---|
| The reactor pauses for 1.5 ms rather than 0.25 | 6,060 to 5,000, while all else fell by 14% | Peers' frames wait too, which adds 2.8 ms to the median write. |
| Writes wait in their shard's mailbox | [No gain](../measurements/flat-profile.md#waking) | They are parsed as cold as before, and have left the cache by the beat. |
| **The input waits in its socket** | **5,440 to 4,850**, while all else fell by 3% | Chosen |

Nothing that a connection sends behind a write can be answered before that write is. So its input is left unread until just before the next beat, or until its calls have ended. The whole beat's writes are then read, parsed, run and proposed in one pass.

| ns | Before | After |
|---|--:|--:|
| Receiving, an operation | 433 | 320 |
| Admitting a write | 3,740 | 3,140 |
| Loading ahead and running it | 9,610 | 7,410 |

One run of the burst then switched between three settings every 3 s. These are means of ten seconds each.

| | Cores | Write p50, ms (median) | Write p99, ms | Read p99, ms (median) |
|---|--:|--:|--:|--:|
| Input is read at once | 10.9 | 69.4 | 84.0 | 7.8 |
| **At the beat** | 10.5 | 69.0 | 83.8 | 7.8 |
| Also 0.6 ms before it ("Read waiting input ahead of the beat too", bf21d12d) | 10.6 | 69.2 | 82.6 | 7.7 |

The third was meant to let the proposal leave sooner. Single seconds ranged from 79 to 98 ms, so it showed no gain, and was taken out.

## What it costs

- The beat begins later, by the time that its writes take to run. The median write did not change.
- Such input is dated up to a beat late, so `bench` shows less of a write's wait under "the home's beat".
- It applies only on the cluster port, to a connection whose last call is a write that this node leads, and only while one reactor has all the shards. A write that had to reach another node or reactor would miss the beat there.
