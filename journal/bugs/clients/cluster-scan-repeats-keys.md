# A cluster client's scan gave each key once for each node

**How it showed.** A model's job gave every wallet 500 through redis-py's `scan_iter`, and each got 1,500. go-redis's `ForEachMaster` did the same.

**Cause.** Cluster clients scan every master, and each node scanned the whole database. The manual told them to use one connection instead.

**What is wanted.** A scan of all masters gives each key once, and misses none while leads move. A scan of one master, as the manual had advised, never silently gives fewer.

**Both cannot hold for a client that sees several masters.** The iterators of go-redis and node-redis, and a loop over rueidis's `Nodes()`, finish one master before they begin the next. So each leg is, request for request, a scan through one connection. If any leg gives less than all keys, some such program silently gets less. If each gives all, the keys repeat. Only a refusal, or a map with one master, is right for both.

**Fix.**

| Client | Now |
|---|---|
| ioredis | Saw one master already. |
| redis-py | Sees one primary. Its spares are listed as replicas. That [had failed](a-stop-repeats-asyncio-writes.md) with their cluster ports, as asyncio's client never changes an address's role. Their client ports are never primaries, so it works with those. `DBSIZE` counts all keys for it, which also mends its plain `dbsize()`. |
| Any other | A cluster port refuses its `SCAN`, and says what to do. Under the name `scanner` it is shown one master, which is a client port. |

No scan depends on who leads, so none can miss a key for a stale map.

**Costs.** Programs that scan with go-redis's, rueidis's or node-redis's cluster client must change a line. That includes those whose pattern has a whole tag: serving that only at its primary would have worked in tests, and failed whenever a map was stale.

**What fell short.** After its node's crash, redis-py now gets its map from a client port. A cluster port named itself, but a client port may be behind a balancer, and so names a node by the client's host. That was the dead one for 0.6 s, and the client used up its retries. So such a map now waits until the node that it would name has answered or is found down. One blocking client wrote 12 keys right after its node was killed, three times for each build, on a crowded host:

| Build | Took | Errors that the program saw |
|---|---|---|
| v0.8.0 | 1.15 to 1.20 s | 0 |
| Spares at client ports | 1.61 to 1.69 s | 8 to 10 |
| And the wait | 1.56 to 1.59 s | 0 |

**Turned down, without a trial.**

| Option | Why not |
|---|---|
| Scan the shards that the node leads, as Valkey Cluster does | A scan through one connection silently gets a third of the keys. And a shard that moves to a node which the client has scanned already, or does not know, is missed. |
| Add those that it led in the last ten minutes | Keys then repeat for ten minutes after each restart. An idle client's map can be older still. |
| Answer whole at the first node, and with nothing at the others, for one host and pattern | A program that scans twice silently gets nothing the second time. |
| Scan in part if all masters are asked at once | That serves only `ForEachMaster`, and three workers on one host look the same. |
| One master for every library | Every request of theirs would take a hop. |

**A known hang got wider for a time.** asyncio's client keeps the order of those seeds that are in its map, and client ports now were. So it asked its first seed for a map, and not its own node, and [hung](a-stop-strands-redis-py.md#what-is-left) if that seed was paused. The leading zero, below, takes the seeds out of the map again.

**Without cluster ports,** the first fix left redis-py's scan repeating keys, as a spare's only port may become the primary. asyncio's client also kept a client port as a primary when cluster ports were turned on under it, or its nodes were upgraded. That client knows a node by the text `host:port`, and makes a number of a primary's port but not of a replica's. So every spare's port is now sent as text with a leading zero, and no address ever has two roles. The blocking client makes numbers of both, but does update roles. So does the asyncio client of 5.3, by its source.

| Option | Why not |
|---|---|
| Spares as replicas, with plain ports | Tried. The new test fails once the client's node is killed. |
| No spares | The client forgets its seeds, and would not outlive its node. |
| Refuse its `SCAN` | Its connection looks just like a standalone one. asyncio's sends `READONLY` only if it reads from replicas. |
| Spell the host another way | An IP address has no other spelling that every certificate and resolver takes. |

This rests on a detail of the library. If a release makes numbers of replicas' ports and still keeps roles, a client without cluster ports will raise an error after its node's failure, and the test will show that. asyncio's client also hands such a port to an `address_remap` function as text.

**Tests.** `TestAClusterClientsScanGivesEachKeyOnceOrIsRefused` runs the five libraries while an added node takes leads. Also `TestRedisPyScansEachKeyOnceWithoutClusterPorts`, `TestAClusterPortScansOnlyForAClientWithOneMaster`, `TestAScannerIsShownOnlyThePortForEveryKey`, `TestRedisPyHasOneNodeAndIsNeverRedirected`, `TestRedisPyIsNotSentToANodeThatHasJustDied`, `clients/cluster_scan_repeats_keys.py` and `clients/redis_py_counts_one_node.py`.
