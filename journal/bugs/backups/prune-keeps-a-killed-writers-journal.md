# Pruning keeps a killed writer's journal for a day

**Open.** One tester suspected it from the code, and another showed it with `test/faults/backup/prune_keeps_a_killed_writers_journal.py`.

**The problem.** `backup create --follow` was killed just after a user's write, and the user was then erased. A later run copied the shard again, and `backup prune --keep 1s` deleted the first copy with its log. The value was still in a page of the dead writer's journal. After a clean stop it was in no object. The manual said that such bytes stay "until you prune". No restore or export reads that page, as its generation is gone, but the backup's key opens it.

**The cause.** `PruneJournals` takes a journal for abandoned only once the backup has got a day beyond it, whatever `--keep` says. A ring holds about its last minute, so a `--keep` of over a day hides this. By the code, an unfinished copy stays for a day too.

**Why it is not mended.** A journal's date is that of its data, so a live writer that is hours behind looks like a dead one, and a shorter wait would delete its ring. Deleting a journal once all its generations are gone is safe, but misses one that also has a shard whose copy is kept. Pages would have to say when they were stored. Meanwhile the manual gives the day.
