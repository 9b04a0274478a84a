# Pacing a flood

## The problem

[Short queues](short-queues-in-a-flood.md) did not keep a flood's admitted requests quick. At twice the shop's burst, the p99s of the attempts that were answered were 193 ms for reads and 1,225 for writes, against aims of 20 and 120.

- The nodes kept every core that they had busy. A region that was flooded backed off, and those with a smaller excess took what it left, behind their long queues.
- A flood was measured against the best 400 ms ever answered, which any stall inflates. So even the saturated rate could pass for too great a loss, and the queue was lengthened again.
- It was recognized only by refusals, and a connection refuses nothing for its first 900 ms behind.
- A connection with thousands of reads stood in one line with hundreds that had one write each.

The last three come from reading the code beside each round's counts, and were not tested apart.

## Options

| Option | Verdict |
|---|---|
| Aim at a delay whenever it is exceeded | Rented machines add 25 ms at the peak and 65 in the burst with nothing refused. They would refuse for good. Not built. |
| Climb toward the best ratio of rate to delay | Twelve nodes that share cores each have a twelfth of the effect, so all would climb to saturation. Not built. |
| Shorten a window | An answer frees the seats that it has overtaken, so a window bounds only the quickest calls' delay. It counts in ticks of 10 ms, too. This was the design before. |
| **A rate, lowered only while a queue stands on full processors** | Idle processors raise it again whatever the delay, so slow machines cannot hold it down. |

It took four runs to get the rate right.

| Version | What went wrong |
|---|---|
| Cut in any round over the aim | A spike of two or three rounds came about once a second. The pace ratcheted down to its floor, and served 0.84 of the load that passes. Only a queue that stands for three rounds now counts. |
| Tell the excess by the answers | At the onset some nodes answered a fifth of their usual rate, and were not flooded for 1.3 s. It now goes by what is offered. |
| Aim at 20 ms of delay | In the model, with 120 ms added to every answer and 5% too much load, it served 75% of capacity. The least delay lately seen is now taken off first. |
| Any rise in rate may be a flood | The benchmark's preload passed for one. A loader that waits for its answers was only slowed before, and must not be refused. So calls must also keep outrunning the answers. A loader that widens its window quickly still can. |

I also suspected that clients' retries kept the old design flooded for ever. The model did not bear that out.

## The version that refused a stand-in's writes

"Pace writes that keep the processors full, and let readers go first" (67a8ab9f) began a flood after 300 ms of a queue, if calls came faster than usual. That is also what a stand-in sees. With one core for each region and 225,000 operations a second, us-west was killed for 10 s. In one run of two the stand-in was paced, and refused 128,000 writes over 35 s. A run without the pace refused none.

Its core stayed full at any pace, as three nodes shared it. And once some writes were refused, their retries doubled what was offered, so the pace was always met. Three things changed:

- **Retries are told from new calls,** by a hash of the words of one slot's calls in 32. A count alone cannot tell twice the load from the retries of a tenth too much. A probe with the long queue could, but needs about 5 s to drain them, in which everything is slow again.
- The new calls must exceed by a fifth the best second of answers, after a whole second of the long queue. The flood ends as soon as they are within that rate. So a load that can be carried slowly still is.
- The floor is 65% of that best second, where it had been 80% of the rate before the outage.

With an onset after one second, the same script still refused 29,000 writes over 18 s. The stand-in had been truly slow for three seconds, with thousands of new connections and a cold cache, and its best second was measured then. The queue must now stand for 4 s. A region's death at the peak matters more than a flood's first seconds. The script's return then refused nothing in two runs. In one of them the stand-in's single core still refused 12,000 requests in the outage's first 6 s, at several limits, and then recovered. Requiring those 4 s without a break left a flood on a crowded host unrecognized, so a round without a queue now only takes one off.

## Results

`shop-flood.json` at 400,000 for 18 s, on twenty cores that other programs kept full at a lower priority. That host passed about 0.65 of this rate. Each row is one run, under one generator with eight workers. With its usual five, the generator was itself up to 300 ms late.

| | Writes served, of the rate | Admitted reads; writes, p99 ms | Without the first 2 s |
|---|--:|--:|--:|
| Before | 1.23 | 188; 1,230 | 193; 1,225 |
| A line for connections that only read, and nothing for floods, on a quieter occasion | 1.63 | 903; 1,235 | 911; 1,245 |
| That line, and the pace as it first landed | 1.07 | 91; 974 | 18; 130 |
| The pace with an onset after a second, at 470,000 | 0.96 | 134; 1,167 | 65; 1,117 |

The last row's writes a second were 6% more than the third's. Its onset reached into the third second, and later seconds had read p99s of 15 to 86 ms, with the generator 39 ms late at p99. The second row served only 93% of the reads, and the others all. So the line does little by itself once processors are full, and quick answers cost 15 to 35% of the writes that could be carried.

**As it is now,** one run of 24 s at 470,000 served 1.06 in writes and all reads. Admitted reads and writes had p99s of 262 and 1,268 ms, and 51 and 274 without the first 6 s. The host's other work was heavier than above, and the calm seconds already had read p99s of 9 ms. Eight of the twelve nodes were paced.

## A node that refused answered a sixth as much

On 48 machines, one node that had answered 15,000 writes a second fell to 2,300 while its host took a third of its time. It refused 55,000 attempts a second, with 0.7 cores idle. Another sat at 10,800 against 17,000.

The first guess was the pace, and the second node was indeed at its floor of 65%. But the first had only about 500 writes under way, which took 200 ms each. Its commits and its partner's alone took that long. The [strained window](process-window.md) allows a round trip and 150 ms, and shrinks to its 128 spare seats if every answer is later. Refusing saved nothing, as each write came back about four times.

| Change | In the model, of capacity | Cost |
|---|---|---|
| Seats are also earned by the best recent rate, over 200 ms. That rate no longer fades while calls are refused. | With 170 ms added to each answer, 93% or more, against 50% with the next row's fault as well | A node that has truly become slower has the shards' queue of 300 ms, not 150 |
| The delay that 2 s at the least pace leave becomes the base. If that is over half of the queue, the pace is given up for a minute. | 98%, against 66% | Those 2 s each minute |
| The floor rises as the excess falls, to 90% at a fifth too much | Not run apart | A mild flood is not made quick |

The second rule first gave up on any queue that stood. But with six nodes on one core, a pace that left writes slow had brought the median read from 800 ms to under 70. Once it was given up, that went back to 900.

On real processes the gain is small where processors are truly full. Twelve nodes on five cores, each stalled for 30% of the time, refused 39% of the shop's burst against 42%, and the read p99 was 466 ms against 219. That was with the first form of the rule. A robbed machine with idle cores has not been run again.

With fading left on, the best rate followed the answers down, and would have halved in 35 s.

The onset is back at 1.3 s, from 4.5. What tells a stand-in from a flood is that its new calls are first stuck for a second, behind the takeover. A flood's are never under way for that long. So 64 calls that are 0.9 s old put any flood off for 3 s. A first try compared the calls under way with the best rate, but a flood's own queue passed that test.

## A pace that came back too slowly

Once the delay that is left had become the base, the pace rose from its floor by 1% a round, which took 4.5 s. The test of that had been given 10 s to settle in place of 5, and so passed. The pace now rises twice as fast, until the first round with a queue. These are the model's 30 s after the first 5, in which it could answer 600,000.

| Rise in a round | Answers, of 590,000 wanted | Longest wait, of 200 ms allowed |
|---|--:|--:|
| 1% | 583,157 | |
| **2%** | **591,131** | **196** |
| 3% | 593,834 | 206 |
| 5% | 595,958 | 243 |
| 1% more in each round, as on idle processors | 595,004 | 275 |

A queue shows only a round trip later, so a quicker rise overshoots further. Only 2% meets both limits, and it was chosen for that.

## Reads that nearly fill the processors

`flood_makes_reads_wait.py` doubles the reads too, on three cores. It asks for one second with a median read under 100 ms. One run each, two at a time on quiet cores:

| | Reads answered a second | Writes | The best second's median read, ms |
|---|--:|--:|--:|
| Before the changes above | 539,000 | 13,400 | 6 |
| The second rule's first form | 454,000 | 21,400 | 132 |
| As it is | 601,000 | 28,100 | 86 |

So twice the writes are answered, and reads no longer get the quick seconds that a collapse of the writes gave them. The script passes with little margin.

| Trial | Result |
|---|---|
| "Cut a reading connection's standing queue" (`9c262a8c`): refuse old reads without a lookup, as CoDel would | No gain, and taken out. The generator keeps at most 16,384 requests in a pipeline, so no connection lags by the 900 ms that tell overload from a stall. From a lower lag, callers that wait for their answers would be refused too. |
| Passes of up to 30 ms for clients, and seven parts in eight for readers | In five pairs of runs on a crowded host, the median read was lower in four. At the highest rate all reads were served, against two thirds, for half of the writes. On quiet cores it gave 553,000, 15,300 and 110. Not kept. |

## What is left

- **The onset.** A flood is recognized after 1.3 s, and again each minute, and its queue takes another second to drain. Those writes wait a second, and are over 1% of all. So the aims are met at best between onsets. A quicker onset could not know what the long queue carries.
- A load of up to a fifth over what can be carried keeps the long queue, and its reads are slow.
- A flood of disks or links, beside idle processors, keeps the queue of 300 ms.
- A pool whose connections both read and write gains nothing from the line.
- Reads alone that exceed the processors still queue for a second, as a refusal costs as much as a read.
