# An import took one node's clock for the cluster's

**Found by** a model, testing the import's fixes.

**How it showed.** The node at `--addr` was cut off from its peers, and its clock set back by 50 minutes. The import shortened every expiry by that much, and said that the two were equal.

**Cause.** [The fix for a slow source](import-from-a-slow-clock.md) asked one node for `TIME`, which it answers from its own clock if it cannot tell the date.

**Fix.** It reads the date in a script, which is refused unless other nodes bear the clock out.

**Cost.** None.

**Test.** `TestAHomesteadsDateIsNotOneNodesClock`, `TestAUserWithPatternsMayAskTheDate`, and `test/faults/import/import_trusts_one_slow_clock.py`.

**What did not work.** The script first declared a random key, which a user with patterns of keys may not name. A model that tested the fix found that (`test/faults/import/user_with_patterns_cannot_import.py`).
