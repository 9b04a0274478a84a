# A long read was sometimes answered after several seconds

**Found by** CI, and traced by a model. `TestLongReadBesideAWriter` ran into go-redis's default timeout of 5 s, and did so in 2 of 24 runs with eight clusters on 32 cores.

**How it showed.** A `ZINTERCARD` of a million members takes about 0.6 s. Just after their load, one took 7.0 s and another 9.9 s, and was then answered rightly. The next took 0.5 s. The limit is 1.8 s.

**Causes.** v0.5.0 has both.

1. A checkpoint ended during the read, as one does soon after a load. The slot's memory may then be newer than the read's snapshot, so every further member is looked up in that, with an iterator of its own. That is ten times as slow or more. A dump of the goroutines, 2 s into such a read, showed it in `findInView`. Since [another fix](../storage/torn-read-beside-a-delete.md), deleting a large collection of the same slot does that too.
2. A dear read had no deadline if its client was connected to its shard's leader. Through any other node it was refused after 1.7 s. `limits.md` had that exception, while `protocol.md` and `clients.md` promised 1.8 s without it.

**Fix.** Such a read has the deadline of any other. Its connection refuses it then, without waiting for the run, which may be sorting or waiting for the disk. The run gives up its turn at its next look at the clock.

**The same mistake.** A run may end in vain, as when it meets an expired key, and the read is then submitted. Only a second of that run counted against its time. All of it now does.

**Cost.** A read that needs over 1.7 s gets `TRYAGAIN` at the leader too. One that a checkpoint overtook succeeds when it is sent again. One that always needs so long, on a slow machine or beside constant deletions in its slot, has to be split up. A dear read's words are copied once more.

**Not done.** Lookups after a checkpoint are as slow as before. A read could go on trusting memory if nothing has been written to its slot, but that is a change for speed to the rule that keeps reads whole.

**A wrong guess** was that a checkpoint had put the members on the disk. Neither waiting for one nor a restart made a read late, as it has to end *during* the read.

**Tests.** `TestADearReadIsRefusedAtItsDeadline`, `TestAllOfARunInVainCountsAgainstTheRead` and `TestADearReadAtItsLeaderStopsAtItsDeadline` each fail without the fix, and none needs a fast machine. `requests/long_read_is_answered_late.py` now also deletes collections during the read, which then took 22.9 s. `TestLongReadBesideAWriter` had been given a timeout of 90 s, which hid the bug. It has its 5 s again.
