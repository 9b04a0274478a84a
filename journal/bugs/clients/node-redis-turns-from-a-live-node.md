# A rolling restart made node-redis store one key's writes out of order

**Found by** a model, testing [the map with one node](cluster-clients-lose-their-order.md) on real processes. The client was on its defaults, and saw no error.

**Cause.** A host's node is the first of the leaders in an order of its own. node-redis went to the second while the first restarted, and stayed there. It connects to every node in its map, and asks any of them for a new one when another has been down for 5 s. So the third's restart turned it back to the first, from a healthy node that still had its requests, and newer ones overtook those.

**Fix.** Its map has only one node besides its own. It therefore asks either its own, or the other one once its own is down. A node names itself to a host whose node-redis is already connected to it.

**What would not do.** Ranking the nodes by how long they have run gives every host the same one. Having each node remember a host's choice fails at a restart that the nodes notice and the client does not, or the other way round.

**Cost.** If both nodes are down at once, node-redis has only its `rootNodes` to ask.

**Tests.** `TestNodeRedisIsNotTurnedFromANodeThatItUses`, and `clients/restarts_reorder_node_redis.py`. Without the fix that script sees the client turn, though not always a write out of order.
