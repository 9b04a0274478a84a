# `backup verify` took pruning for damage

**Found by** a model, testing backups, with `test/faults/restore/verify_takes_pruning_for_damage.py`.

**The problem and its cause.** It read a generation that the nodes had pruned since it was listed, and called a sound backup damaged.

**The fix.** Damage counts only if a second look finds it too. A generation whose receipts and copy have gone, while a newer one stays, has been pruned. A restore or export of it says so.

**Test.** `TestVerifyTellsPruningFromDamage`.
