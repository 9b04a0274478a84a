# The log's thread writes the machine's note

**Decision.** The note's block is made before the log's sync, and the log's thread writes it as soon as that sync ends. Commits wait for both, as before.

## The problem

After each sync the reactor woke a worker, which opened, wrote and closed the note, and woke the reactor again. No sync began meanwhile. On the shop at 60,000 operations a second, that cost 0.7 of 5 cores, and doubled the mean commit to 4 ms.

## Options

| Option | Verdict |
|---|---|
| Save the note every 100 ms | Halves the device's writes. But a snapshot from the last 100 ms before a power cut would pass for the folder. Refused. |
| Write it beside the log's sync | Saves 0.3 ms. A power cut between the two would make a sound folder look like a snapshot. Refused. |
| The log's thread, through a file that stays open | If another file came to have the name, the note would go to the wrong one until the mender looked. |
| **The log's thread, which opens the file each time** | The same writes to the same file as before. Opening takes 0.5% of the shop's CPU. |

## What keeps it safe

The mender may rewrite the file from memory at any time. So the block is a copy, and memory changes only after the sync. If the file was rewritten in between, or the write failed, or the mender has the lock, a worker saves the note in the old way. So does a replica's first entry, which changes the header. The reactor waits for no lock.

The emulated disk charges the note its own sync, and the thread sleeps a second time for it, as it would on a device.

## The gain

An unsafe trial of the same idea, through an open file, took the shop at 60,000 from 5.0 cores to 4.6, and the mean commit from 4.0 ms to 2.6. This version ran once beside its parent, on a crowded host, at 400,000 with emulated disks. A sync with its note took 3.0 ms against 4.7, and 4% of writes were refused against 9%. It was not timed alone on a quiet host.

Later, [nodes of one cluster](../measurements/the-shops-account.md#small-changes) ran with and without it, at 140,000. Those whose worker saved the note took 4.9% more CPU, mostly in sleeping and waking.
