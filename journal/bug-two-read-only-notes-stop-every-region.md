# After a power cut, read-only notes in two regions stop every region (open)

**Found by** a model, testing [the wait for a note](bug-read-only-note-needs-an-order.md), which caused it. v0.7.0 serves in 3 s, but its read-only notes then vouch for old snapshots, which is worse.

**How it shows.** An idle cluster loses power. Two machines in different regions boot with their notes read-only. All folders are sound, but no region serves a shard that is on both until one of the notes can be written. Status names the notes. No write is lost. Had the two lost their disks instead, the cluster would serve, as rule 4 promises.

**Cause.** Each of the two replicas stands aside. `Awaited` (`lane/recovery.go`) excuses the cell's own absent member by its `DiskSummary`, but waits for all that another cell reports. And a cell with an absent member seals nothing for others (`onRecoveryRequest`). So the two cells wait for each other, and the third for both.

**A cure that works, and is not fully tested.** A cell could help others as if it were complete, once its own state covers the absent member's summary. That member then has nothing that the cell's report lacks.

- In `lane/disk_summary.go`, add `unmatched`. It is `unaccounted` without the other cells' reports: it compares a summary's lanes with `e.state.testify()`, and the rest with `e.state.lineages`, `e.state.renewals` and `e.membership`.
- In `lane/recovery.go`, call it in place of `e.Absent()` in `onRecoveryRequest`, `payReport` and `report`. No message changes.
- In the model `recovery`, let `inquire` hear a partial cell `c` if the budget has `Aside`, `c.log` is not before `c.absent.log`, and `c.absent.promised <= c.promised`.

With that, the test below serves, and the script passes twice, and also with `--each` and `--lost`. So do packages `lane` and `cell`, and the simulation's 36 other tests that match `ReadOnlyNote|Aside|Damaged|TestAnyOldFoldersReturn`. The model passes `TestTheRulesHold` and the large budget `aside`, of 62 million states.

**What it still needs.**

- The whole simulation, a cluster of mixed releases, and the rest of the model's tests. Its other large budget with `Aside` was cut off.
- A test in which the member returns amid the recovery with the best log, so that its cell gives up seals that it has reported. Only the model has tried that.
- Thought about `vouch`, as such a cell now also witnesses one. The model's `vouch` was not changed to match.
- `outsiders.go` and `DeclareLost` still go by `Absent`. And two cells whose absent members each have more than the rest of their own cell would still wait, even if a third region has it all.

**Tests.** `TestReadOnlyNotesInTwoRegionsHoldUpNoRecovery` and `folders/two_read_only_notes_stop_every_region.py`, which are expected to fail.

That cure is commit afb54215, which the next one takes out.
