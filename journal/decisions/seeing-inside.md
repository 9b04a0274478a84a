# Finding a hot user or a slow command

Nothing could. The constraint was that a plain read takes a few hundred nanoseconds, so a reading of the clock or a shared counter for each would show.

| Need | How | What a request pays |
|---|---|---|
| Calls of each command | Counted in the connection's workspace, and added to one of 16 sets of totals after each read of its socket | An increment |
| Busy keys, users and shards | One call in 128, at random gaps, is copied into a ring of 4,096. Whoever asks does the adding up. | A decrement |
| Slow requests, and waits for reads | Only calls that were not answered on the spot can be slow, and admission already times those. | A comparison, and for such a read a histogram |

A count-min sketch with a heap of the busiest was the alternative to the ring. It needs decay, and one structure each for keys, users and shards. The ring serves all three, and forgets by itself. Its price is that a user below about 100 requests a second is not seen, and such a user is no trouble.

Fixed gaps would be cheaper still, but a client that repeats a pipeline of 128 requests would have the same one sampled for ever.

Samples are taken at the socket, so `top` has to ask gateways too, and the cluster has no list of those. Sampling at the leaders would cover them, but would put a second hook into the core. `top` says how many gateways it has left out.

The slow log keeps no values. They would outlive an erasure, and copying them would cost most just when a node is overloaded. For the same reason it takes about one entry a millisecond. Valkey's one threshold of 10 ms would log every write here, so calls that must cross regions have 250 ms.

## Cost

None could be measured. These are three alternating runs of the reference workload for each, at 1,100,000 operations a second with 300,000 users, for 15 s on one machine of 32 cores. The time stolen from it varied, and was least in the last run of each.

| | Cores of the servers | Read p99, ms | Write p99, ms |
|---|---|---|---|
| Without | 13.8, 13.3, 13.4 | 10.2, 6.2, 5.8 | 87.0, 81.2, 78.8 |
| With | 13.4, 13.5, 12.7 | 8.0, 6.8, 5.0 | 82.6, 80.0, 76.5 |
