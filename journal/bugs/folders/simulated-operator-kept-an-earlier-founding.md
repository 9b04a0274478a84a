# The simulation's operator never emptied an earlier founding's folders

**Found by** the simulation (seed 5001505 at f5ee5904), and traced by a model.

**How it showed.** Every disk was wiped amid a founding, and the operator founded the cluster again. One region then got its first folders back, and the run made no progress.

**Cause.** The nodes were right to take no part, and said so. The runbook has an operator keep the folders of one founding, and the simulated one lacked that step.

**Fix.** It empties a running node whose founding was replaced before any write was confirmed, provided that some folder has the later one. It never touches a founding that was drawn after a write, so a second founding of a used cluster still fails the run.

**Tests.** `TestTheOperatorEmptiesTheFoldersOfAnEarlierFounding`. The seed passes at that commit with this change alone.
