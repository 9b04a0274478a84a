# The Go client gave up on a node that was opening or full, even if the write had run

**Found by** a model, testing the clients.

**How it showed.** While one node of twelve answered `LOADING` or `max number of clients`, hundreds of writes failed at once. Up to 39 of them had been written by an earlier attempt, and their callers got no `UnknownError` and no id, so a second `Write` paid twice.

**Cause.** Neither error was retried, and the probe took both for health. And the client listed the errors that leave a doubt open, so any that it had not thought of closed it.

**Fix.** Both are retried, and mark the node down. The list is now of the errors that settle a doubt: `ABORTED` and a reused id, which only the home can give.

**Cost.** A stored `ERR`, such as that of the limit on work, is an `UnknownError` if an earlier attempt was in doubt. `WriteOnce` with its id then gives the error itself.

Two lesser faults had their cause nearby:

- **Local reads waited for seconds while two regions were dark.** Retries for the dark homes held all the connections of their pool. Retries now have a pool of their own, and so have probes. Sending them through the writes' pool, as was first suggested, would have held up healthy users' writes instead.
- **A caller's short deadline marked a healthy node down,** as the socket can meet the deadline before the context does. The client now looks at the deadline itself.

**Tests.** `client/doubt_test.go`.
