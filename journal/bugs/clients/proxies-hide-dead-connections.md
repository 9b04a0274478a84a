# A proxy hid dead connections

**Problem.** Only the kernel ended a connection that had died while in use, by `TCP_USER_TIMEOUT`. A proxy beside the node, as in a service mesh, acknowledges all that it is given. When the connections between the proxies stopped passing, and new ones worked, nobody could write for the whole minute that was watched. Without proxies the cluster was healthy after 3 s. `links/proxies_hide_dead_connections.py` shows it.

**Fix.** `transport/silence.go`. An end that has sent frames and heard nothing for half a second sends a ping. If that has left the machine and is unanswered for a second (ten for copies), the end probes its peer over a new connection. Unless the probe stalls too, it closes the old connection half a second later, and dials. Status is now healthy 3.1 s after the fault, which is the script's first look.

No format changed. A ping is a frame of padding, which v0.6.0 already answers, and a probe is the handshake that it uses to look for twins.

## Options

| Option | Why not |
|---|---|
| Close after a fixed silence, with no ping | Many connections carry traffic one way only. |
| Close when a ping is unanswered, with no probe | A paused peer would lose its connections, and the frames that wait in them, and would be dialled for each class of traffic. Not built. With the probe, eight peers opened 49 connections to a node that was paused for 20 s, and closed none. |
| Dial a real connection beside the old one | The peer closes its old one as it accepts a new one, also if it accepts late, on resuming. A probe attaches nothing. |
| Go by the directory's verdict that a node is down | It covers one region and one class of traffic, and no gateway. |

Three rules keep sound connections open. The wait begins only once the kernel has delivered the ping, so a slow link's queue does not count. A receiver with nothing to send says so every 250 ms, since a proxy's own queue is invisible. And a peer whose loop is stuck, but whose handshakes work, is given twice as long each time, up to 16 times.

## What failed

At first a silent connection was only closed, and the next frame was left to dial. That passed among new nodes. Beside one node of v0.6.0, status was healthy after 4.4 s, and yet 23 of 36 writes through it were refused. That node kept its dead ends, as it learns of nothing until it is dialled, and idle connections were not asked until a busy one had been closed. Now the closing end dials at once, and an unanswered ping on the connection for heartbeats has all of that peer's others asked. All 36 succeed.

**Cost.** One atomic store for each frame sent, and four timer ticks a second on each reactor that has connections.

**Limit.** Two nodes of v0.6.0 still do not notice a dead connection between them.

**Tests.** `silence_test.go` in `transport`, and `links/paused_peer_is_dialled_in_a_storm.py`. Both scripts take `--mixed`, for a real v0.6.0 among the peers.
