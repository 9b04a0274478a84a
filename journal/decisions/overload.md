# Overload: a window, not a rate

## Problem

The first version refused writes only once 32 MiB of a lane was unconfirmed. Offered 1,100,000 operations a second on a host whose disk gave about 440 MB/s, it did not slow down; it collapsed. 96% of reads were refused. On another host the logs showed the chain: syncs took over a second, leaders gave up their cells, lanes lost their leases, and every read took the slow path, which kept the nodes too busy to recover.

## Options

**A rate limit, cut by an eighth whenever the cell's commit queue stood for 200 ms** (commit 0f86a21). It failed in three ways.

- It cuts when the queue is somebody else's. On a host shared with other work, a threshold of 25 ms refused 46% of writes at 1,100,000 a second, and starved a preload for 30 s. Measuring against the usual commit time and raising the threshold to 80 ms only moved the problem.
- It refused a lone sequential client, which is 100% of its lane and so counted as a flood. Two of Valkey's own tests failed on that.
- It reacts after 200 ms. A bulk load put 48 MiB in flight before that, beacons queued behind it, and leases ran out.

**A window that confirmations clock** (kept). A channel may have in flight what was confirmed in the last round trip plus 60 ms, and some slack. It needs no estimate of capacity and no threshold on the disk, and it bounds the queue before the first byte is sent. When the delay is somebody else's, writes wait rather than fail. On the same shared host and load, it refused none of 1,500,000 writes in one run, and 0.3% in a worse one.

A write waits up to a second for room, because a bulk load is a closed loop and only needs pacing. An open loop would make every accepted write wait that second, so after the first refusal the wait drops to 20 ms.

## The other half: bounded turns

Admission alone did not stop the collapse when the processor was the bottleneck. With one thread a node, 1,100,000 operations a second left 0.2% answered while the nodes used only 7 of 12 cores. A lapsed lease turns reads into held tickets, and one turn that retries 100,000 of them outlasts the next lease. Bounding a turn by counts cured that, but failed again on 40 million users, where each call could miss the cache. A turn now spends about a millisecond each on routing, retrying and applying, for each shard.

## The slack was the queue

Offered 2,200,000 operations a second while the disk was in a slow spell, the cluster lost no lead, yet writes waited seconds and it needed 7 to 10 s to recover. The window was doing what we had designed. Its slack, which lets the rate grow, was 768 KiB of requests for each of 24 lanes, and each byte of request becomes about two of effects on twelve disks. That is most of a second of queue on top of the 60 ms that we meant. The slack now shrinks to 16 KiB once the oldest write has queued for 60 ms.

Two other queues had no rule at all. Calls that waited for the host itself only timed out, and each turn walked all of them. They now share the gate's patience. And calls shared one inbox with heartbeats' answers, which now overtake them.

## What the core keeps, now that sockets admit

With a window at each socket, the router's patience and the gate's only overlapped with it, and went. We meant the gate to go whole. But a socket counts calls, and its slack of 1,024 is 100 MB of large values, which a link of 5 MB/s needs twenty seconds for. So a window of bytes stays, which only makes writes wait. The sockets see that as fewer answers.

- A table of each partition's recent bytes had kept a flood from holding up its neighbours. Three classes of size do that without state: a write never waits for larger ones.
- The gate's test had a model of the channel. Run on the real one, a slow link's queue reached 808 ms, and 3,330 writes ended as unknown. A repeat reset the age of the oldest write, which brought the slack back, which caused the next repeat. A channel that is moving now repeats nothing.
- Calls that are stuck leave the socket's window, so each lane has a hard bound of its own.

With twelve nodes and the generator on eight cores of a busy host, `overload-writes.json --rate 130000 --users 100000` completed a load of 0.95 in writes during its flood, with no election, takeover or `UNKNOWN`. That rate did not keep the limits on latency even before the flood. With a region killed for 5 s during the flood, the load was 0.71, and the region was ready 16 s after its return, while the flood went on. Nothing yet reserves a share of a *link* that writes fill for a region that is catching up over it.

A stock clients' test then found writes ending as unknown on a full link of 1 MB/s. An entry's writes are confirmed together, so the link looked empty now and then, the slack came back, and a second's worth left at once. That had done no harm while a write waited only 20 ms for room. The slack now stays off for 2 s, which in the window's test took the queue from 1,324 ms to 131, and the unknown writes from 257 to none.
