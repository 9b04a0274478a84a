# A trickle of entries kept an erased value in the logs

**Found by** a model, testing erasure with an election every 15 s.

**The problem.** The logs kept an erased value for over ten minutes. Elections were not the cause: one write a second did the same.

**The cause.** A node lets go of its old segments once every member has saved their entries. Each member saved as its own purge began, which was too early for those that began later. A shard that is never idle saves again only after 5 to 15 minutes.

**The fix.** For 90 s after an erasure, a replica saves about every 30 s.

**The cost.** About three more checkpoints after a shard's last erasure.

**Test.** `TestAnErasureLeavesTheLogsOfAShardThatIsNeverIdle`.
