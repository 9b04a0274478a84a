# A batch that could not be read back ran twice

**Found by** a model, reviewing [the fix for frozen disks](frozen-disk-hangs-a-batch.md). On real processes it takes a device that hangs after the system has dropped a spool's pages. redis-py with `socket_timeout=5` then paid a credit twice, with no error.

**Cause.** Requests that could not be read could not be answered, so the client timed out and sent everything again. An error in reading closed the connection, to the same effect.

**Fix.** A refusal needs nothing of its request but that there is one. A `census` counts redis-py's requests as they leave the socket, and notes whether they end inside a request, a `WATCH` or a `MULTI`. If a read-back fails or takes a second, all that have arrived get `TRYAGAIN: the batch was held up`, and the connection goes on behind them. A transaction that they left open is doomed.

**Turned down.**

| Idea | Why not |
|---|---|
| A malformed reply, which redis-py does not retry | The caller would not learn which requests had run |
| Refusing everything on that connection from then on | A pool would go on using it |

**Cost.** One more pass over the framing of redis-py's requests. After an inline or malformed request, which no library sends, the count is given up, and the connection waits for the disk as before.

**Tests.** `TestABatchThatCannotBeReadBackIsAnswered`, `TestACensusCountsRequestsHoweverTheyAreCut` and `clients/unreadable_batch_repeats.py`.
