# ioredis reorders unawaited writes when its node stops

No release had this. [The fix](../../decisions/redirects-keep-their-place.md) came after the options below.

## How it shows

`clients/restart_reorders_iovalkey_writes.py --lib=ioredis` restarts three nodes in turn, under two clients that each send about 9,000 writes. None was lost or ran twice.

| | Writes out of order, by client |
|---|---|
| v0.6.0 | 0 and 0 |
| With cluster ports | 7 and 7 |
| `--no-cluster-ports`, two runs | 1 and 26, 2 and 25 |
| `--standalone` | 0 and 0 |

It was first put down to the cluster port alone, so turning that off looked like a way round it. It is none.

## Cause

This is from reading ioredis 6.2. When a connection closes, its unanswered requests wait for 100 ms and a new map. Later requests wait behind them only if the client still knows of some node, but of no master. v0.6.0 showed it one master for all slots, and the others as replicas, which gave just that.

- With cluster ports, the node that stops is mostly not the one master. Later requests go to the master at once.
- Without them, the map has only one node. The client starts over, and later requests go into a queue that is sent first.

## Options

| Option | Why not |
|---|---|
| A stopping node redirects all of ioredis's requests. | [Tried](../load/turns-rested-on-timers.md#left): 1 client of 4 still had a wrong order. It does nothing without cluster ports. |
| Show ioredis the map of v0.6.0 again. | Not built. That map turns when a node returns, whatever is watched, so a client with `slotsRefreshInterval` would again [run transactions unguarded](ioredis-primary-flips.md). That loses updates that were awaited. |
| Give all of a host's ioredis slots to the primary of one slot, chosen by the host's address, and keep that slot for any of its `WATCH`es. | Not built, and the most promising. It has the map of v0.6.0 with the present rules for turning it. It costs ioredis a hop, and needs format 6. |
