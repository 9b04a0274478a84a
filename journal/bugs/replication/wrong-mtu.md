# A wrong MTU stopped a shard

**Found by** a model, testing the links on real processes. A path dropped packets of over 1,400 bytes. The node behind it kept its lead, or the region its lane, and confirmed nothing. With the same path cut altogether, no write failed.

**Cause.** Every lease and every verdict on a path rests on small messages, which have a connection of their own.

**Fix.** The transport makes such a path fail altogether, so elections, takeovers and relays need no new case. Each hello is padded to a full packet. Whenever a connection ends, or a handshake for entries stalls, the node sends a full packet on each of its connections for leases, and asks for one in return. One that cannot carry it times out within a second, and cannot be opened again.

**What failed.** At first only the path whose entries had timed out was tried. That cured one node and one link. With a whole region behind the fault, the lead went from member to member, and each had paths yet to try, so writes still failed after ten seconds. Ending a tenure that confirms nothing was not tried: the same region is the first to take the lane again.

The first fix asked for none in return. Another model then dropped only the packets *to* a leader. It handed over, but still seemed to reach every region through their followers, and took the lead back after 3, 9, 22 and 46 s.

**Cost.** A packet more in each hello, and one to and from each peer when a connection ends, at most once a second. A path with a wrong MTU no longer carries small writes either, so a cluster whose links all have one serves nothing, and says why.

**Tests.** `TestAPathThatDropsFullPacketsCarriesNoHeartbeats` and `TestAPathIsTriedTowardTheNodeThatDoubtsIt`, in `transport`, have the kernel drop them.
