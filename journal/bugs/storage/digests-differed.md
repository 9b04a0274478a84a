# Replicas' digests differed for two seconds

**Found by** [an independent checker](../../reviews/independent-check.md), in three clusters, just after their clients had stopped. It had not recorded how far each replica had applied.

**Explanation.** A cluster without clients still writes: it deletes keys that have expired, and the headers of empty partitions. Nodes are asked one after another, and those outside the writer's region apply an entry some hundreds of milliseconds later.

We compared the twelve nodes 200 times while keys expired and no client wrote. In two runs, 25 and 21 comparisons differed. With some more under load, each run saw over 1,000 sets of positions, and no two replicas ever differed at the same one. So the symptom needs no bug. The three clusters are gone, and that this was their cause cannot be proved.

**Change.** None to the product. `HS.ADMIN DIGEST` gives the positions, and the manual now says to compare at equal ones.

**Test.** `TestReplicasThatHaveAppliedTheSameAreAlike` fails at the first difference at equal positions. The other comparisons wait for agreement, and so would pass one that mended itself.
