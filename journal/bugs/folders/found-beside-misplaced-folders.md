# `found` made an empty cluster while the folders were only out of sight

**Found by** a model, listing the manual's warnings. If every node started before its volume was mounted, or with a mistyped `dir`, status offered `found`, and the order worked. Confirmed balances then read as absent.

**Cause.** A node judged by its folder alone. Its machine's notes are filed under the folder's path, and say nothing of volumes.

**Fix.** The machine also notes, under the node's name, the path of its last folder and the mount point of that. `restore-folders` does too. A node on an empty folder looks there. If nothing is mounted, or its data lies at the other path, it says so in status, and answers the roll call as one that has data. No message has changed.

**Rejected.** Refusing wherever a node has ever served. Folders that were emptied or replaced are the very case for which the manual offers `found`.

**Cost.** To found a cluster again without its volumes, the operator deletes a note on each host, which status names.

**What no node can know.** On a machine without that note, an empty folder is the same as a new cluster's. That is so on new machines, and at the first start after v0.7.0. Another empty volume at the same mount point is the same as a replaced disk, so [both are refused](sandbox-hides-an-unmounted-volume.md). `start-empty` is offered only for folders that have the cluster's founding and lack a shard, so it has no other place to look.

**Tests.** `TestNoFoundingBesideAMisplacedFolder`, `TestAnEmptiedFolderIsToldFromAnUnmountedOne`, `TestNodesWithTheWrongDirAreNotFoundedAgain`, and `operator/found_beside_misplaced_folders.py`.
