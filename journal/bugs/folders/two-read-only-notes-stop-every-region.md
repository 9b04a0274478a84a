# After a power cut, read-only notes in two regions stopped every region

**Found by** a model, testing [the wait for a note](read-only-note-needs-an-order.md), which caused it. v0.7.0 serves in 3 s, but its read-only notes then vouch for old snapshots, which is worse.

**How it showed.** An idle cluster lost power. Two machines in different regions booted with their notes read-only. All folders were sound, but no region served a shard that was on both until one of the notes could be written.

**Cause.** Each of the two replicas stands aside, and a cell with an absent member sealed nothing for others. So the two cells waited for each other, and the third for both.

**Fix.** Such a cell helps others, and witnesses a `vouch`, if its absent member is just like one that is present and lags (`unmatched`, in `lane/disk_summary.go`). That takes two things:

- The cell's own state covers the member's summary, so its report lacks nothing.
- The member's log would not be the best if it returned. What the cell records for others thus lasts as in any other cell.

The model `recovery` already has that state, as a cell that is complete. No message is new. The leader asks the member to describe itself, which v0.7.0 does too.

**A wrong first cure** had only the first condition, and passed the model and its tests. But a member with a better log makes its cell give up its provisional entries, and only lanes' entries are grafted. The cell would forget that another region had changed folders. The model has no renewals, so it could not show that.

**A lost write that came to light.** The leader judged such a member as it was when the cell formed, but believed its latest summary. If the member restarted without its folder, it had then neither forgotten nor anything to give, and a write in that folder was given up with no order for it. The leader now judges it anew at each start.

**What is left.** Two cells still wait for each other if in both the member with the read-only note has the best log. Mending either note ends that.

**Tests.** In `sim/read_only_note_test.go`, `TestReadOnlyNotesInTwoRegionsHoldUpNoRecovery`, `TestACellWithAReadOnlyNoteWitnessesAVouch` and `TestAMemberThatLosesItsFolderWhileItStandsAsideHasForgotten` fail without the fix, and `TestACellHelpsNoOtherWhileTheBestLogStandsAside` fails with the first cure. `TestAnyNotesAreReadOnly` mends notes amid recoveries, and passed 600 seeds. `folders/two_read_only_notes_stop_every_region.py` has real processes.
