# After a power cut, read-only notes in two regions stop every region (open)

**Found by** a model, testing [the wait for a note](bug-read-only-note-needs-an-order.md), which caused it. v0.7.0 serves in 3 s, but its read-only notes then vouch for old snapshots, which is worse.

**How it shows.** An idle cluster loses power. Two machines in different regions boot with their notes read-only. All folders are sound, but no region serves a shard that is on both until one of the notes can be written. Status names the notes. No write is lost. Had the two lost their disks instead, the cluster would serve, as rule 4 promises.

**Cause.** Each of the two replicas stands aside. `Awaited` (`lane/recovery.go`) excuses the cell's own absent member by its `DiskSummary`, but waits for all that another cell reports. And a cell with an absent member seals nothing for others (`onRecoveryRequest`). So the two cells wait for each other, and the third for both.

**The idea for a cure.** A cell could help others as if it were complete, once its own state covers the absent member's summary. That member then has nothing that the cell's report lacks.

**Tests.** `TestReadOnlyNotesInTwoRegionsHoldUpNoRecovery` and `folders/two_read_only_notes_stop_every_region.py`, which are expected to fail.
