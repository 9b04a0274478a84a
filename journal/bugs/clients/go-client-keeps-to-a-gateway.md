# The Go client kept to a dead region's gateway

**Found by** a model, testing the Go client. With the region's nodes dead, or two of its three, each write took 1.45 s where the next region took 75 ms. With a deadline of 1 s, all ended unknown.

**Cause.** The gateway passed the probe's read to another region, so it succeeded. A caller with a long deadline saw no failure, and so did not even probe.

**Fix.** [The new probe](go-client-with-patterns-stays.md) tells a process that passes requests on from one that serves for itself. The client uses the first kind only if no region has the second. A reply that takes over a second also starts a probe.

**Cost.** After an outage, the client returns only once its region has caught up, as a load balancer does.

**Tests.** `TestANodeThatPassesRequestsOnIsTheLastResort` and `clients/go_client_keeps_to_a_dead_regions_gateway.py`.
