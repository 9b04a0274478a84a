# A folder that was given up outranked the history that followed

Found by a model, testing data folders on real clusters.

## How it showed

After `start-empty`, or `declare-lost` on old copies, one node came back on the folder that had been given up. It won its cell's election, and both other members set *their* data aside. The shard then stopped, or asked for an order that brought the old balances back.

## Cause

A cell keeps the log whose last recovery has the highest generation. The new history counted on from what its own folders knew, which was less. The simulation had a script for this, but its nodes changed folders without a reboot, so their marks carried the count over.

## Fix

- Every generation is at least the date, at 2¹⁸ to the second. So a later recovery outranks an earlier one, whichever order came between, and however often.
- Each machine notes its replicas' terms with their shifts. So no clock is needed if a cell keeps any one machine.
- If both fail, a sound replica refuses a copy that conflicts with its data and is from before its last order. It stops, and sets nothing aside.

`vouch` ends a generation like any other. `restore-folders` draws a new founding, whose nodes take no folder of the old one.

| Option | Verdict |
|---|---|
| Re-form in a high generation as the order is given | That was built for `start-empty`. A new generation has a new leader, which has to be told again, and `declare-lost` is given in several regions in turn. |
| Leap whenever two founders have forgotten | A lost history may have leapt too. And a cell of two regions may be declared lost without knowing that it has forgotten. |
| Put the date in the counter | That has 20 bits, so two orders within hours would tie. |

## Cost

Terms take two more bytes. A generation that follows the date has 18 random bits, and relies on the date for the rest. One that cannot keeps all 30.

A generation that v0.7.0 forms amid an upgrade runs about an hour ahead, and one from a fast clock any amount. Until the date has caught up, only the notes and the refusal are left.

## Tests

`TestFoldersThatWereGivenUpOutrankNobody`, `TestAFolderFromTheFutureReplacesNoWritesThatFollowedAnOrder`, the seeds of `TestAnyOldFoldersReturn`, and `folders/given_up_folder_outranks_new_writes.py`.
