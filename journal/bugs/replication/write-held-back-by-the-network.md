# A write that the network held back lands behind a later one

**Found by** a model, reviewing [the fix for paused nodes](paused-node-runs-abandoned-writes.md). It is open, and no server can prevent it.

**It shows** when one connection's packets are dropped for a while. Its client gives up on `SET paid`, closes it, and has `SET shipped` confirmed on another. The client's kernel goes on sending the first, which then runs. Valkey 9.1 also ends at `paid`.

**Cause.** A plain request carries no date, and nothing ties it to the later one. The node sees what it would of a second client that wrote `paid` just then, which has to be confirmed.

**What would not do.**

- Refusing a request that arrives together with its connection's end: `echo SET k v | nc` sends the same.
- TCP's timestamps: a segment that is sent again gets a new one, and a proxy starts afresh.
- Closing connections that fail a keepalive: the request can be held for less than any interval that spares sound clients, or on a new connection.

The promises allow it, as a write in doubt "may yet" happen. A guard on the former state stops it.

**Tests.** `TestAWriteThatTheNetworkHeldBackLandsBehindNoLaterOne` and `clients/held_back_write_lands_late.py`, which are expected to fail. `--valkey` is the control.
