# A backup went on after an object had been changed

**Found by** a model, reading the code of backups.

**The problem.** With one byte of a segment changed, no later moment could be restored until the next copy, and the backup was reported as up to date.

**The cause.** A follower only listed its objects.

**The fix.** Each check also reads and unseals up to 16 objects or about 1 MiB, and all of the generation in turn. Damage leads to a new copy.

**The cost.** Up to 16 more requests and about 1 MiB for each shard every ten seconds, which is 9 GB a day. So a larger copy is not read whole before the next is made, and only `backup verify` is sure. To read all at each check would cost far more than the backup itself.

**Test.** `TestABackupWithAChangedObjectTakesANewCopy`.
