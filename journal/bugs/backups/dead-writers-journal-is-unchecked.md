# Nobody checked the journal of a writer that had died

**Found by** a model that read the change which brought journals, with `test/faults/backup/dead_writers_journal_loses_a_slot.py`.

**The problem.** After a node was killed, its journal lost one slot. From then on `backup verify` failed, and so did an export of the latest moment, with "the backup does not have its last writes". Status exited with 0 throughout the six minutes that it was watched, and no new copy was made. The manual says that a missing object is found within five minutes.

**The cause.** A writer lists its own journal, and a generation's check passed over all journals, to save requests. But a dead writer's marker stays for a day, and readers need every slot of a journal that a marker names.

**The fix.** The check lists each journal that a marker names and the head does not. If one lacks a slot, it loads the generation as a reader would, and that verdict brings a new copy. It costs one listing a check for each dead writer, for a day. Reading the journals in every check would cost 32 reads of whole pages for each shard.

**Test.** `TestACheckFindsThatADeadWritersJournalLacksASlot`. With the fix, the script reads the latest moment after 11 s.
