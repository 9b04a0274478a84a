# go-redis's unawaited writes change places when a lead moves

**Found by** a model, testing clients. Four callers pushed rising numbers through a cluster client's `AsyncAutoPipeline` with `FullDuplex`, while the nodes were restarted cleanly. In three runs, 7 to 14 of some 27,000 pushes were out of order, with no error. It passes without `FullDuplex`.

**Cause.** In that experimental mode a caller may send before its last reply has come. The library sends each redirected request again by itself, while later ones follow the new map. The node takes go-redis for a client that awaits its pipelines, and so keeps no place for a redirected request.

**Why the node cannot tell.** The mode's connections greet as any other of go-redis. Nor does traffic show it in time: the new primary must hold a connection's very first request for a shard, and a request that arrives while an earlier one is under way may just be more of a pipeline. By reading, never redirecting would not do either, as the client also reloads its map on a timer, with requests under way.

**Tried, and not kept.** Giving all of go-redis the trait `SendsUnawaited` cured the script in two runs of two, and the tests of direct routing and of planned steps passed. But it puts every ordinary cluster client under the rules of Node.js clients, with [their waits and refusals](cluster-port-waits-without-a-deadline.md). A pipeline's redirected request cannot come back before the rest has been answered. So a later one for its slot waits a second and passes it, and it is then refused: a transcript showed that. In the planned steps, the cluster client also got `TRYAGAIN: batch too long` six times, in one run. A program that only pipelines writes would seldom be redirected at all. That is too much to change for every user of go-redis without a round of tests under faults.

**Fix.** go-redis [gets no redirect](../../decisions/no-redirect-for-pipelines.md), and the script passes. The Go test is `TestAClientThatAwaitsItsPipelinesIsNotRedirected`.

## What is left

The guess above was right: when the client takes a new map by itself, a write can go to the new leader while an earlier one is still being passed on. That is one moment for each move of a lead. With a map each second, the script's four callers showed nothing in 23,570 and 12,540 pushes. With 64 callers that hardly pause, 2 of 508,390 were out of order in one run, and none of 1,283,280 in another (`--polling`).

Valkey Cluster reorders these writes at a failover too, 41 of 13,035 with four callers (`--valkey`), so this is now one of the clients' traps. Await writes whose order matters, or leave `FullDuplex` off.
