# Short queues in a flood

[A pace](pacing-a-flood.md) has since replaced these short queues. The longer passes remain.

## The problem

Under overload, throughput held but every answer was slow. At 1.5 times capacity the median read took 670 ms, and tripled writes alone took it from 10 ms to 178. A write could wait 100 ms for a seat and 300 more in its window's queue. That queue kept the processors full, so reads waited too. The commonest refusal said `batch too long`, of requests that were in no batch.

## Options

| Option | Verdict |
|---|---|
| A queue of 60 ms at all times | In a trial on a quiet host it confirmed 162,000 writes a second against 142,000. But a window shrinks to a trickle once every answer takes longer than its queue, and on 48 machines answers took 30 to 70 ms beyond their trip with no queue at all. |
| Shorten it by the share that is refused | A short queue that costs throughput raises that share, so it would hold itself in place after a fault. Not built. |
| Shorten it to a multiple of the delay in calm times | A stand-in is slower than it was, for good reason. The same trap. Not built. |
| **Shorten it only while the offered rate is above the best that was answered, and while answers keep their pace** | Load that a long queue could carry never meets a short one. |

The first version cut the queue by a quarter in each round, until throughput fell. In the model of a queue and a delay it failed twice. With 120 ms of slow disks it overshot the cliff again and again, and served 72% of capacity. And with one answer in eight given on the spot, it served 69% while no queue was left to shorten. It now steers by the answers' measured delay, and remembers a delay that cost too much.

Counting every call that entered as offered was wrong too: calls that were stuck behind a fault passed for a flood. Only refusals count beside answers.

## In the model

At twice capacity, with a round trip of 60 ms:

| | Served, of capacity | The longest wait |
|---|--:|--:|
| Before, by its test's bounds | 98% | Up to 790 ms |
| After, from 4 s into the flood | 99% | Under 100 ms |
| After, with 120 ms added to every answer, at three times capacity | At least 65% | |

Within 2 s of the flood's end, 95% of capacity is served with no refusal.

## On real processes

Each region had one core for its three nodes, and was offered 181,000 reads a second and five times its usual writes, 91,000. That is about half again as many as it can confirm. The table has the last five seconds of the flood, from one run each on a shared host. The writes' waits are the American nodes' own.

| | Writes confirmed a second | Read p50; p99, ms | Reads refused | Admitted writes' p50, ms |
|---|--:|--:|--:|--:|
| v0.8.0's admission | 49,000 | 1,000; refused | 10% | 300 to 360 |
| Short queues alone | 49,000 | 410; 1,000, and 1,000; refused in another run | None, and 7% | 320 to 360 |
| **And longer passes for clients** | 64,000 | 22; 180 | None | 215 |
| And a loss of up to 60% allowed | 46,000 | 30; 370 | 0.5% | 240 to 300 |

So the short queues, which the model had favoured, did little by themselves. **Reads were waiting in the reactor.** It gave clients half a millisecond of each pass, first come, first served. Under overload, hundreds of pooled connections with one write each stood ahead of a connection with thousands of reads, and between any two half milliseconds came a whole pass of replication. A reactor that keeps leaving clients behind now gives them half as long as it has been doing so, up to 10 ms. Its turns are then late, which narrows the writes' window: that is how writes come to give way to reads. Longer passes were not run without the short queues.

Both are far from the aim of 20 and 120 ms at twice capacity. With 30% as the most that may be lost, the processors stay full, and here three processes queue for one.

`shop.json` at 840,000 a second, on twenty shared cores, showed the other half of the miss. That is about twice the rate that passes, yet larger batches carried all but 0.03% of it. Nothing was a flood, then, and nothing was shortened: the median read took 4 to 20 ms, but p99s were 50 to 850 ms for reads and up to 2.5 s for writes, with their retries.

## What is left

- A load between the highest that passes and the highest that can be carried is served slowly, not refused. Meeting the limits there means refusing writes that could be confirmed, which a burst on slow machines must not do.
- A flood takes about 2 s to be recognized, and those seconds are as slow as before.
- A read from memory costs 1.7 µs, and its refusal 2, as that goes through the whole of a request's dispatch. So reads alone that exceed the processors still queue for a second. Shedding them needs a refusal that costs only the parsing.
- Clients that do not pipeline, and wait for a seat with one request each, are never refused. So they show no excess, and queue in their own pools.
