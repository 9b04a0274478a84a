# A replica seemed to count a key that it did not have

**Found** by one of 19,000 fresh seeds. The simulation's audit found no key in a replica whose running count was 1.

**Cause.** The audit was wrong. Tracing each change of the count showed a new shard of a split, which had 24 keys but had not yet applied its opening. So it served no slots, and the audit began its count at zero. A write of another lane then added a key, and the audit again found none in the empty range.

No client can see that number. A request for the count is refused unless the shard serves the request's slot, and the opening makes the count unknown, so that it is taken afresh.

**Fix.** The audit compares counts only on replicas that serve some slots. Seed 5013317 then passes on the commit where it had failed.
