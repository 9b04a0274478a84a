# A learner was promoted without sound, saved data

**Found by** models, testing copies and logs on real processes.

- A node was down for a minute, and its cell's other two members each had a flipped bit. A learner was given a *forfeit*, which is a copy with no data, and took its place. The node came back, and erased the last sound copy.
- A learner with a frozen store caught up by the log, and was promoted. Power failed before the directory had the move. With no checkpoint, its start took it for no member, and dropped the last log that had 100 confirmed writes.

**Cause.** Promotion looked only at how far the learner's log went.

**Fix.** A learner is promoted only if it is not damaged, and has a durable checkpoint that lists it. It is given no forfeit, as it has no vote that a damaged leader needs. And no voter is removed unless another is known to be sound.

**Cost.** A move waits for one small checkpoint. A cell whose live members are all damaged replaces nobody until it has loaded a copy.

**Tests.** `TestDamagedCellReplacesNoMember`, `TestLearnerWithoutACheckpointIsNotPromoted`.
