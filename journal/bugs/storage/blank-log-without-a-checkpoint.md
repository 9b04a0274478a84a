# A node panicked at its start, beside a lost checkpoint

**Found by** the simulation, in seed 82 of `TestRegionsComeAndGo`. No release had it.

**Cause.** The fix for [clones from before an upgrade](../upgrades/clone-from-before-an-upgrade.md) looks for the log's last entry that is not blank, back to the checkpoint. It did so before the log had been fitted to the checkpoint. With that lost, and only blank entries left, it read before the log's first.

**Fix.** It looks after the disk has been judged.

**Test.** `TestAReplicaStartsOnABlankLogThatBeginsLate`.
