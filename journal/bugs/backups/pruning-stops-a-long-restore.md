# Pruning deleted the moment that a restore was reading

**Found by** a model, reading the code of backups.

**The problem.** A long restore of one of the oldest moments could stop for good, with the new cluster half filled.

**The cause.** Nothing told a pruner of a reader.

**The fix.** A restore or an export stores an empty object whose name has its moment, and pruning spares that. A whole restore that can be resumed leaves its own. It lapses a day after it was made, which is as long as an unfinished copy keeps erased data. At first it also lapsed a day after its moment was due, which left most of a weekly pruning's moments without one (`prune_passes_over_a_hold.py`). It lies beside `backup.json`, as a new folder could belong to another user than the nodes'.

**The cost.** A reader that may not write says so, and goes on without it. A restore that takes over a day must be of a moment that lasts that long.

**Test.** `TestAMomentThatIsBeingReadIsSparedForADay`.
