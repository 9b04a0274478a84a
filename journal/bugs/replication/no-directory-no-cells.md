# Without any `directory` file, status gave no reason for a wait

**Found by** a model, operating the store.

**How it showed.** Every region's first nodes had been replaced. All nodes then started without the file `directory`, as after a backup that left it out. No cell started, and status showed all nodes ready, no cell led, and no reason. Nothing was erased.

**Cause.** Such nodes go by the founding record, which puts the cells on the first nodes. The stored record is in a cell that nobody then runs.

**Fix.** Status says so, and names the file. Any one node's is enough. The cells do not start without one: the manual's backup is of whole folders.

**Tests.** `TestARegionWithoutAnyReplicaIsExplained`, and `operator/no_directory_no_cells.py`.
