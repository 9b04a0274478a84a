# A clone that was made under v0.6.0 passed for the last folder after the upgrade

**Found by** the model that wrote the [rules for folders](../../decisions/where-a-folder-counts.md), and fixed by the one that reviewed them.

v0.6.0 noted no place. Its folders were judged by their files alone, which a clone of a device shares with its original. So two regions could return to folders that they had left before the upgrade, at any later time, and serve old data.

**Fix** (`group/upgrade.go`). Once the format has risen, a folder without a place has forgotten. That replaces the narrower rule for copies. It needs two more:

- A stale folder starts in format 5. If its marks are intact its cell resumes at once, and it would note a place before it had heard of format 6. So it notes one only once its cell is endorsed, which takes word from another region.
- A node lists format 6 in the directory only once its replicas have noted their places. Otherwise an operator who restarts every node, and gives `finish-upgrade` at once, could make a slow shard's good folders count as forgotten.

| Option | Why not |
|---|---|
| Count every such folder as a copy | Each node of a rolling upgrade would lose its marks. |
| Ask the machine's roster | The machine that a clone's original was left on vouches for that original. |
| Have the leader judge, as for copies | Format 5 has no field left to tell it, and a cell that has resumed has no founders to judge. |

**Tests.** `TestClonesFromBeforeAnUpgradeDoNotCountOnceItIsFinished` and `TestAnUpgradeThatIsFinishedAtOnceNeedsNoOtherOrder`. Each of the three rules was taken out, and one of them then failed.

## Before `finish-upgrade`

v0.6.0 wrote nothing, on any disk, when it went on with a clone. So the original is just a folder that meets the new release for the first time. We took that for a proof that nothing could be done, as an upgrade must need no order. But only the manual's upgrade must, and that reboots no machine.

**Fix.** A folder of v0.6.0 that has yet to note its place has forgotten, unless its marks vouch for it. That alone failed when the first machines had never rebooted: their cells resumed, were told of the later recovery, and recovered as if their folders were the latest. So it has also forgotten once its cell is in doubt.

A model that tested this found that a checkpoint from amid a recovery counted as doubt, although the log went on to end that. So a young cluster could need an order without any reboot. The replica now first applies the log that it started with.

**Cost.** Two regions that reboot and are upgraded at the same time wait for `declare-lost`, as after a move. One region at a time needs nobody.

**Tests.** `TestClonesFromBeforeAnUpgradeDoNotCountWhileItIsUnfinished`, which failed without either rule, `TestAnUpgradeThatRebootsOneRegionAtATimeNeedsNoOrder`, `TestAnUpgradeWithAStopAndNoRebootNeedsNoOrder` and `upgrade/upgrade_without_a_reboot_needs_an_order.py`.

## What remains

Until `finish-upgrade`, two regions can still start on stale *copies* of v0.6.0's files on other machines, or on old folders of v0.5.0 or before. Take two runs. In one, a stopped cluster is copied or upgraded as those releases' manuals say, and starts. In the other, it first goes on and confirms writes in other folders, whose machines are then off. Those releases noted that nowhere else, so every bit that the nodes can read is the same. Either both runs wait, or neither does.

Applying the same rule to copies ended the loss, and failed `TestCopiesFromBeforeAnUpgradeCountOnlyUntilItIsFinished`: no saved cluster of v0.6.0 then opens without an order, which ends its sessions. `TestStaleCopiesFromBeforeAnUpgradeDoNotCountWhileItIsUnfinished` was expected to fail.

Nor can any later release help if the machines that return still run v0.6.0, or if all regions return with their marks.

**Since then.** These folders open only [through a restore in place](../../decisions/restoring-in-place.md), which replaced all the rules above but the first.
