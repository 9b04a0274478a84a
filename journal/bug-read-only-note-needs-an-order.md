# A boot with a read-only note needs an order

**Open. Found by** a model, testing the machines' notes. After a power cut, the machines of two regions booted with the disks under their notes read-only. Their folders were sound. The shards waited for `declare-lost`, even once those disks were writable, and status never named the note.

**Cause.** A note that cannot be written [vouches for no folder](bug-snapshots-from-the-latest-run.md) after a reboot.

**Why it stays.** Take a second run, in which those disks became read-only before the power cut. The nodes confirmed more writes, and then started on snapshots from the moment of the last note. All disks are the same in both runs, and mending the notes adds no knowledge. So to forgive the folders, or to have the nodes wait for their notes and then go on, serves old data in the second. The other way out is to acknowledge nothing while the note fails, which would stop every node that has no writable cache.

**What changed.** Status names the note during the wait. The order loses nothing if the folders are the latest.

**Tests.** `TestAWaitForFoldersNamesANoteThatCannotBeWritten`. `folders/boot_with_a_read_only_note_is_never_forgiven.py` is expected to fail.
