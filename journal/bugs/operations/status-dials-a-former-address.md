# Status called a node unreachable that had moved

**Found by** a model, testing changes of regions on real processes.

A node's name was used again on another host. The node served, but status said to start it, until the process that was asked had restarted too.

**Cause.** A process lists each node at the address in the file that it started with. Peers also try the address that the node last announced, but the commands did not.

**Fix.** The roster has both if they differ. `status`, `top` and `regions` take the announced one if the node is not at the other, and answers there with the same founding. That costs such a node up to two more requests.

**Rejected.** Always taking the announced address: a restored cluster's directory has the original's.

**Tests.** `TestTheRosterFollowsANodeThatHasMoved` and `regions/status_dials_a_former_address.py`.
