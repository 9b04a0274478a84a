# A read-only note needed an order, or let snapshots pass

**Found by** a model, testing the machines' notes. After a power cut, the machines of two regions booted with the disks under their notes read-only. Their folders were sound. The shards waited for `declare-lost`, even once those disks were writable.

**Cause.** A node went on acknowledging writes while its note could not be saved. So such a note could [vouch for no folder](snapshots-from-the-latest-run.md) after a reboot. Yet if it was mended before the start, it vouched for any snapshot since the failure, and old data was served.

**Fix.** Once a note exists, a save that fails waits until it succeeds, and so does the sync that it belongs to (`marks/rosterfile.go`). A note is then never behind an acknowledgement, and is believed whether or not it can be written.

This was first rejected, as it "would stop every node that has no writable cache". It need not. A node that has never saved a note has none that could vouch for it, so it goes on, and its folder counts only until a reboot.

A model that tested this found that one such machine then stopped shards in every region after a power cut, as their recovery needs every member. A replica that starts with such a note now [stands aside](../storage/damaged-leader-of-stale-members.md), and says how far its disk goes. It is awaited only if that is further than any region's. To let it serve as if it had no note would have needed less code, but the old note would then vouch for snapshots again.

It also found that a restart ended the wait if the note could not be read, or its volume was no longer mounted. The node went on with a new note under the same id, and after a reboot the old one vouched for any snapshot since. A note that the disk cannot read now counts as one that exists. And each new file has a random stamp, which the data folder keeps in `note-stamp`. A note with another stamp vouches for nothing. A new id for each file would have done that too, but a container whose cache goes with it would then have moved at every restart. A snapshot from before the note was hidden still passes when both come back, as does [any that is put back with its note](snapshots-from-the-latest-run.md#what-is-left).

Three smaller faults went with it:

- A note that met a quota was not written in place, as it is on a full disk.
- v0.7.0's note grows as it is converted. On a full disk that could overwrite entries and then fail, so it now begins at the end.
- Status did not name a note whose disk was frozen.

Those three come from reading, and have no test.

**Cost.** A node whose note becomes read-only steps aside, as for a frozen disk, where it used to serve. If that happens on all machines, the cluster stops until the notes are writable. So does a shard whose last entry before a power cut only that node has, or whose best logs in [two regions](two-read-only-notes-stop-every-region.md) are on such nodes. Status says so, and no restart or order is needed.

**Tests.** `TestAFolderNeverGetsAheadOfARosterThatVouchesForIt`, `TestARosterThatTakesNoContentHoldsUpWrites`, `TestARosterThatWasOutOfSightVouchesForNoLaterFolder`, `TestAReadOnlyNoteHoldsUpNoRecovery`, `TestARecoveryWaitsForAWriteBehindAReadOnlyNote`, and in `folders/`: `unreadable_note_lets_snapshots_pass.py`, `one_read_only_note_stops_every_region.py`, `boot_with_a_read_only_note_is_never_forgiven.py` and `read_only_note_lets_snapshots_pass.py`.
