# A preload could take many times the node's memory

**The problem.** A replica that lacks a value in memory keeps a patch of it as a small overlay. Whoever then reads the old value makes the overlay whole, and that record cannot be evicted until a checkpoint has saved it. A preload stops when the *cache* is full, but these records are not in the cache. So after a job that had changed a few bytes of every large value, a restart or a new lead would read them all into memory. A model found this by reading the code. In `TestAPreloadOfPatchedValuesKeepsToTheMemory`, a store with 1 MiB held all of its 12 MB.

| Option | Against it |
|---|---|
| Stop the preload while much is unsaved | A replica that starts in a burst would lead with a cold cache. |
| Make nothing whole once all unsaved writes fill the memory | One replica could still go far past its own limit, and stop applying entries. |
| **Allow each replica half of its share between two checkpoints** | Beyond that, each read of such a value goes to the disk until the overlay is saved. |

So much is normally enough to cause a checkpoint. That drops the remaining overlays.

`TestReadersSnapshotsAndUpkeepRunTogether` had no patches, so it never raced overlays against preloads and checkpoints. It now has a second script for that, which found nothing.
