# A clone that was made under v0.6.0 passed for the last folder after the upgrade

**Found by** the model that wrote the [rules for folders](where-a-folder-counts.md), and fixed by the one that reviewed them.

v0.6.0 noted no place. Its folders were judged by their files alone, which a clone of a device shares with its original. So two regions could return to folders that they had left before the upgrade, at any later time, and serve old data.

**Fix** (`group/upgrade.go`). Once the format has risen, a folder without a place has forgotten. That replaces the narrower rule for copies. It needs two more:

- A stale folder starts in format 5. If its marks are intact its cell resumes at once, and it would note a place before it had heard of format 6. So it notes one only once its cell is endorsed, which takes word from another region.
- A node lists format 6 in the directory only once its replicas have noted their places. Otherwise an operator who restarts every node, and gives `finish-upgrade` at once, could make a slow shard's good folders count as forgotten.

| Option | Why not |
|---|---|
| Count every such folder as a copy | Each node of a rolling upgrade would lose its marks. |
| Ask the machine's roster | The machine that a clone's original was left on vouches for that original. |
| Have the leader judge, as for copies | Format 5 has no field left to tell it, and a cell that has resumed has no founders to judge. |

**What remains.** Until `finish-upgrade`, v0.6.0's rule holds. If every region returns to such folders, none knows that the format has risen. No later release can mend either. v0.6.0 wrote nothing, on any disk, when it went on with a clone. So the original is just a folder that meets the new release for the first time, as each does in an upgrade that must need no order. `TestClonesFromBeforeAnUpgradeDoNotCountWhileItIsUnfinished` is expected to fail.

**Tests.** `TestClonesFromBeforeAnUpgradeDoNotCountOnceItIsFinished` and `TestAnUpgradeThatIsFinishedAtOnceNeedsNoOtherOrder`. Each of the three rules was taken out, and one of them then failed.
