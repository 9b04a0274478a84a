# An idle gateway's first write to each shard ended in `UNKNOWN` after its region had died

**Found by** a model, testing clients. It happened however long ago the region had died.

**Cause.** A call waits up to 0.7 s for the local cell to elect a leader, unless most of its members are known to be down. A gateway learns that only from the region's nodes, and when they die together none is left to tell it. So each shard's first call spent that wait. With the 1.2 s for which a write through another region is held, that outlasted its time.

**Fix.** A gateway whose last five pings in its region have had no answer takes every cell there for stuck, until it hears a node again. That only decides when it asks the other regions, which was safe at any time.

**Left.** A write that comes in the first second still waits, and may end in `UNKNOWN`.

**Tests.** `TestAGatewayNoticesThatAllItsNodesHaveDiedAtOnce` and `clients/idle_gateway_outlives_its_region.py`.
