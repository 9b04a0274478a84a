# Peers' connections stayed paced

**Fixed.** It cost time, and no answer.

## What happened

A connection between nodes uses CUBIC unless its link is lossy. It was given that after its handshake. But where the system's default is BBR, the kernel has by then turned pacing on for the socket, and another congestion control does not turn it off. So each frame of over one segment left in pieces, by a timer, at a rate that follows the round trip. Delayed acknowledgements stretch that to milliseconds even inside a region.

## How it was found

A profile of the kernel's side of the shop had `tcp_pace_kick` in it, though no connection was meant to be paced.

My first trial showed nothing, as its receiver acknowledged at once. The second sent small messages both ways between frames of 150 kB, over loopback, on Linux 7.3:

| CUBIC is chosen | Frames that came in pieces, of 500 | Median time, µs |
|---|---|---|
| After connecting | 304, 329 | 85, 77 |
| **Before** | 0, 0 | 42, 43 |

## The fix

The dialler and the listener choose CUBIC before there is a connection. With [half of a cluster's nodes](../../decisions/recycled-buffers.md#method) changed, sending over TCP took 3.5% of the shop's CPU against 4.0. The effect on latency was not measured, nor was a real network.

A link that has been lossy has used BBR, and so stays paced until it next connects. Linux offers no way to undo that. Clients' connections keep the system's choice.
