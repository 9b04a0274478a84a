# What nobody waits for shares a frame, a sync or a wake-up

**Decision.** A busy node keeps patient messages for a frame that leaves anyway. A traveller's batch waits for the beat. Far regions acknowledge with their beacons. A reactor that puts off its clients no longer puts off its peers.

## The problem

[A round](one-round-a-beat.md) needs four frames and one sync. In the shop's burst a node in the US has 250 rounds a second and one in Europe 88, but they sent 1,690 and 1,110 frames, and synced 266 and 155 to 210 times. A trial build logged every message, frame and wake-up. A frame took its sender 20 µs if small and 60 to 150 if large, whatever was in it.

| Frames a second that no round needs | US | Europe |
|---|--:|--:|
| Forwarded writes, and responses that the lane repeats | 145 | 150 |
| The third member's entries, and its answers | 160 | 135 |
| Acknowledgements to far regions | 85 | 95 |
| Empty appends that follow a heartbeat, and their answers | Up to 80 | Up to 50 |
| Heartbeats and beacons, which stay | 115 | 115 |

## What was changed

- **Patience.** A frame that has only patient messages stays in the outbox. A forwarded write leaves at the next beat at the latest, as it would only wait for its home's. The third member's entries, its answers and a logged response may pass one beat. Reads are never kept.
- **The third member's batch had been urgent by mistake.** One limit sent it together with the round's new entry before the other, of the same size, could send it alone. So it was synced and answered at once, and the next sync waited half a millisecond for more from that neighbour.
- **A traveller's batch is early but not urgent.** A quiet node proposes it at once, and a busy one at its beat. That adds 2 ms on average in the US and 6 in Europe to a far write, or to a message for a far subscriber. Neither has a limit, and both have crossed 35 ms or more.
- **No acknowledgement for a far batch,** from format 8. [It had been kept](cost-of-a-frame.md#not-built) for a quiet lane whose partner has just died. That owner now asks with an empty batch.
- **A heartbeat's answer probes for a lost append** only once that should have arrived.

The last exposed an older fault. A large entry that had left the cache was read back and sent again at every tick, while its first repeat was still crossing: ten times in place of two.

In the simulation, 500 travellers' writes a second added 245 syncs and 1,370 frames to twelve busy nodes. They now add no sync and 760 frames.

## Clients

A busy reactor used to pause for 0.25 ms after a pass, deaf to everything. That delayed each of a commit's four hops, so the pause could not be longer. Peers, timers and the log's signal now have an epoll set of their own, inside the one with the clients. A reactor that has just served clients sleeps on the inner set.

One run changed the setting every 0.2 s, on a crowded host. These are medians of 18 spells.

| Clients may wait | Cores: before the burst; in it | Context switches a second |
|---|---|---|
| Never | 6.38; 10.21 | 39,300; 43,700 |
| 0.5 ms | 6.50; 10.39 | 36,300; 42,000 |
| **1 ms** | 6.09; 10.04 | 31,600; 38,500 |
| 2 ms | 6.20; 10.10 | 29,200; 38,000 |

The cost falls on a client that awaits each read before it sends the next. So the wait grows with the shards' load, from nothing below 6% of a core to 1 ms at 20%.

## Copies

A message was encoded into its shard's buffer, copied to its frame, and copied again to the socket's buffer. The first buffer dated from when shards ran on other threads. Now it is encoded in its frame, which without TLS goes to the kernel as it is. A frame that one read brings whole is not cleared before it is filled. By the profile, those were 0.9% of the CPU.
