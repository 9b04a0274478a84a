# Fresh seeds find the losses without the fixes to folders

A model took each fix out in turn, and ran `TestAnyOldFoldersReturn` on seeds 6001 to 6150, which had never been run.

| Taken out | Seeds that fail | Those that show a loss |
|---|---|---|
| Nothing | 1 | 0 |
| [Voters record a learner's folder](../bugs/folders/readmitted-nodes-old-folder.md) | 9 | 4 |
| A learner's folder ranks above its earlier ones | 24 | 23 |
| [A damaged folder gets every test](../bugs/folders/damage-hid-an-old-snapshot.md) | 19 | 18 |
| [Generations follow the date](../bugs/folders/old-folder-outranks-a-new-history.md) | 58 | 2 |
| Machines note their terms | 28 | 4 |
| [Machines note the log's end](../bugs/folders/snapshots-from-the-latest-run.md) | 21 | 19 |
| [No word of a loss from a given-up region](../bugs/folders/given-up-region-emptied-the-others.md) | 4 | 0 |
| A given-up region with higher epochs stops | 5 | 0 |
| The count of losses jumps to the date | 1 | 0 |

A loss is an old read, or a serving replica that lacks a confirmed write. In most other failures the later history stopped, or was set aside, for the one that had been given up.

No seed failed for lack of the jump in the count of losses. Nor do the seeds draw wrong clocks on machines that are all new, for which a replica refuses a copy. Those two rest on their scripts.

For this the seeds first had to draw more: repeated orders, clocks that go back, a whole region's return, and readmissions at any step. The one failure with nothing taken out was [a new bug](../bugs/folders/given-up-region-emptied-the-others.md#epochs), which also accounts for a few in the other rows.

Once clocks have gone back, a given-up folder may stop by itself as it returns, since its order has the later date. The seeds allow that.
