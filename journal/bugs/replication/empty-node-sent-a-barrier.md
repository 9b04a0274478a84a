# An empty node crashed as it sent a barrier

**Found by** the independent checker, which wiped a region under cluster clients. Two nodes exited with `*directory.Barrier is not in version 5 of the union`. No release had it.

**Cause.** A node that starts empty writes the oldest format until it has learnt the cluster's. A client on its cluster port could meanwhile make it send a barrier, which is a message of format 6. By reading, so could a peer's barrier, which it would answer.

**Fix.** It neither asks nor answers until it knows the format. Barriers are repeated, so both only wait.

**Test.** `TestAnEmptyNodeSendsNoBarrierUntilItKnowsTheFormat`.
