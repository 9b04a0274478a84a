# A token for lost writes passes once the lane has grown

**Open.** The manual has always said so. After every region is restored from a backup, or two lose their data together, a token may name writes that are gone. It gets `BADTOKEN` only while its lane is shorter than it says. Then its session is answered without those writes.

**Cause.** A token holds bare positions.

**Considered, and not built.** Points in place of positions, as [entries](bug-entry-outlives-its-handoff.md) now have. That would narrow the bug, and not end it:

- A recovery's epochs follow from the disks that it starts from. Two recoveries from one backup may give different entries the same points.
- A token drops its entries for other shards after three seconds, to stay under 1,024 bytes. What it has dropped cannot be checked.

A cure needs a random name for each history, which a recovery changes only if it has lost confirmed writes. It cannot know that: a restore looks like a loss of power. Until an operator's order says so, changing the token key is that order.

**Test.** `TestATokenForLostWritesIsRefusedOnceTheLaneHasGrown`, which is expected to fail.
