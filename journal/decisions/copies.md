# Copies that finish

## Problem

Over links of 2 MB/s, 24 MB never reached a region, though it received 284 MB. A pull was repeated after 700 ms and answered with 2 MiB each time, a stall of 4 s began the copy again, and every shard loaded at once. A copy that took longer than the source's log lasted was useless when it arrived, and was made again for ever.

The options below were weighed by argument. Only the chosen ones were built and measured.

## Pacing

| Option | Verdict |
|---|---|
| Longer timers and smaller chunks | Right for one link. At one chunk in each round trip, 64 KiB over 180 ms is 0.4 MB/s. |
| A configured rate | Nobody knows what the writes will leave. |
| Leave it to TCP | It takes an equal share from confirming traffic, and tells no one how many copies a link has room for. |
| **A window that the receiver sizes by delay** | It takes what is spare, and knows when a link is full. |

No timer resends. A receiver that hears nothing asks where the sender stands, and the answer queues behind the data, so only a real gap shows as one.

Growing the window by a quarter in each round made a queue of 64 ms on a 180 ms link, and so it now grows by what would make 10 ms. On a host with three times as many runnable threads as cores, scheduling delays passed for a queue, and copies fell to 0.4 MB/s a link. A window now shrinks only after 16 late answers in a row. That is tested against modelled noise, but was not measured on a host as busy.

Fetches of entries have a window of their own, which allows a queue of a whole round trip, since a lane has one fetch under way at a time. They yield less than copies do.

## Turns

| Option | Verdict |
|---|---|
| One copy on each node | 250 at once at full size. Each takes 250 times as long, and so does the log that its source must keep. |
| A fixed number for a region | One fills a slow link, and 100 Gbit/s needs about 80. |
| **One on each link, and more while it has room** | A steward hands them out. It keeps nothing that requests do not repeat, and a node that cannot reach it goes on after 2 s. |

## Resuming

A cell's chunks were already records in its log, so the last one says where its next leader goes on. The source checks the snapshot against that leader's needs, as it may have applied more than the first.

A source that restarts has lost its snapshot, and that shard begins again. Going on from a newer snapshot and replaying the log over the seam would save it, but the data would then be of no one moment until the replay ended, and every rule about loading assumes that it is.

## Keeping the log

No multiple of `kept_log` is right, as a node's log is shared by all its shards. So the source keeps it for as long as the receiver gains, with a minute's patience, and gives up when its disk has no room left. At first it gave up as soon as room was tight. A copy from such a disk then began again five times in 15 s, and copying to new nodes is how room is made.

## Measurements

An erased region of three nodes and 48 shards, under `homestead dev` with its three links capped. The other regions overwrite keys at half of each cap. All twelve nodes shared one busy machine of 32 cores.

| Cap | Data | In the middle | Ready after | Received, of the caps | Received / (data + new writes) |
|---|---|---|---|---|---|
| 2 MB/s | 200 MB | | 64 s | 89% | 0.88 |
| 2 MB/s | 200 MB | Cut off for 10 s | 76 s | 79%, the cut included | 0.85 |
| 2 MB/s | 200 MB | The region restarts | 65 s | 90% | 0.90 |
| 20 MB/s | 2 GB | | 60 s | 86% | 0.82 |
| 20 MB/s | 600 MB | The region restarts | 49 s | 62% | 0.88 |

The ratio is under 1 because a shard that waits for its turn is sent no writes. No cut or restart made a copy begin again.

In the quietest run, at 2 MB/s, the other regions' write p99 was 74, 74 and 83 ms, against 72, 72 and 83 ms before the region returned. The last is eu-west's, whose partner was the erased region. At 20 MB/s the machine was saturated, and the p99 was over 80 ms before any copy began, so that says nothing.

At 20 MB/s, a region that had been cut off for 10 s did not catch up. It fetched every lane from its nearest neighbour, and so asked one link for the writes of three. A lane is now fetched from its owner once the nearest link is full. That is tested in the simulation. It has not been measured at 20 MB/s: three attempts with 500 MB each filled a disk of 24 GB, which all twelve nodes shared.

The 2 MB/s runs were repeated after that change, each on its own machine of 8 cores:

| In the middle | Ready after | Data / spare bandwidth | Received / (data + new writes) | us-west's write p99, before and during |
|---|---|---|---|---|
| | 67 s | 97% | 0.90 | 94 and 115 ms |
| | 68 s | 96% | 0.90 | 87 and 113 ms |
| | 86 s | 75% | 0.88 | 143 and 196 ms |
| Cut off for 10 s | 81 s | 80%, the cut included | 0.85 | 81 and 100 ms |
| The region restarts | 90 s | 72% | 0.89 | 121 and 188 ms |

The p99 was over 80 ms before any copy began, and rose by 20 ms or more in every run. These runs cannot tell whether the links or the shared cores did that. That takes a machine for each node.

## Many small shards

An emptied region took 0.24 s for each shard, however small, and however many nodes it had. A link got a second copy only after 2 s of spare room, and a short copy is over before then.

Starting with several turns would put several large copies on a thin link, where none can be taken back. So turns are earned instead. A copy that ends within 2 s, with no queue behind its last answer, gives its node one more turn on that link, up to eight, and lets one more node begin. Both double in each round: 250 nodes have turns after eight. In the simulation, 23 copies to three nodes took 0.4 s from the first, against 3.4 s.
