# An erasure that was given up hid a user's later writes

**Found by** a model that was trying an open lead, with `test/faults/backup/given_up_erasure_hides_a_user.py`.

**The problem.** The backup saw an erasure. Every folder was then put back to before it, and an order accepted that. The cluster served the user again, and confirmed her writes. No export or restore had them, and `export` and `backup verify` exited with 0.

**The cause.** [An earlier fix](backup-forgets-an-erasure.md) made a reader take the erasures of all generations. It leaves out a user whose data lacks the latest of those tombstones. After the order her data would never have it, so she stayed hidden until the old generation was pruned.

**The fix.** A reader skips the generations before the one that it reads. Tombstones stay for good, so its copy has all of theirs that the cluster has kept. The generation that reaches furthest still counts, as a second writer may go on with an old one.

| Considered | Why not |
|---|---|
| Skip only the generations that ended before this one began | It compares dates across an order. A fast clock before the order would hide the user for a day. |
| Trust only the furthest generation | Moments from before the erasure would show the user again. She asked for those to be gone, and no write is lost by hiding them. |

**The cost.** None was seen. A reader makes fewer requests.

**Tests.** `TestAnErasureThatAnOrderGaveUpHidesNoLaterWrite`. `TestAnErasureInAnOlderGenerationCounts` guards the second writer.
