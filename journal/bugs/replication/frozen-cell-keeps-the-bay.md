# A member of a frozen cell kept its node's bay for nothing

**Found by** the simulation, in seed 9007342. v0.5.0 has the bug too.

**How it showed.** Three cells of one region waited for "a copy of another region's data" with no copy under way, and a drain did not end. Other replicas of one node waited for room "where another shard's copy is being staged".

**Cause.** A rebuild claims its node's bay, and gives it up once the replica stages nothing. But a replica that resumes in a frozen cell has to assume that it holds a part of the load, as a merge leaves no mark. So it kept the claim until that lapsed, a minute later. Two cells with such claims on different nodes held up each other's loads.

**Fix.** The claim is kept only for a part that the replica is known to have: one that it applied, that came with its copy, or that has a mark.

**What failed.** Debug lines in the node's log made the seed pass, as the nemesis reacts to that log. Printing them did not.

**Test.** `TestARebuildInAFrozenCellKeepsTheBayOnlyForAPart`, and the seed, which passes. There is no script.
