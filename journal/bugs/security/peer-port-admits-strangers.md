# The peer port admitted certificates that were no member's

**Found by** a model, testing the guards.

**How it showed.** On a cluster with an operator's own authority, a client-only certificate for `laptop.example`, from an intermediate, was greeted as a gateway. It met none of the manual's three conditions.

**Cause.** The conditions were checked only for a node's own certificate, at its start. Of a peer that dials in, TLS asks only for a chain and for client use.

**Fix.** The same check runs on every peer's certificate, at both ends of each handshake.

**Cost.** Two more signatures are checked in a handshake between peers.

**Test.** `TestOnlyAMembersCertificateIsAdmitted`.
