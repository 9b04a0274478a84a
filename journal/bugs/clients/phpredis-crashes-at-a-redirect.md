# phpredis crashed at a redirect

**Problem.** phpredis 5.3.7 ends with a segmentation fault when `MOVED` names a node that it does not know, if its slot map lists no replicas. Ours never did.

**Fix.** phpredis gives no name. So a client that gives none, and sends no `HELLO`, gets a `CLUSTER SLOTS` in which each primary is also its own replica, in its first claim. A client that reads from replicas then still reaches the leader. Listing the real followers would have cost those reads a hop.

**Result.** `clients/phpredis_crashes_at_a_redirect.py` and `clients/drain_strands_phpredis.py` now pass. `TestANamelessClientsMapListsReplicas` holds the map.
