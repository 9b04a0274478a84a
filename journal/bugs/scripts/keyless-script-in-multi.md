# A script without keys in `MULTI` killed the node

A model found it, testing rights and scripts, with `test/faults/access/keyless_script_in_multi_kills_the_node.py`. `MULTI`, an `EVAL_RO` with no declared key, and one `GET` made any node or gateway panic.

**Cause.** Two places worked out a command's keys. The server invented one for the script, so the transaction seemed to have two partitions. Package `scatter` asked the table, got none, and read the first.

**Fix.** Only `Spec.Keys` says what a command's keys are. A script that declares none runs in the partition of the other commands. If none has a key, `EXEC` runs the scripts up to the first key that one uses. A transaction with such a script is never split, and gets `CROSSSLOT` if it has several partitions. It costs nothing.

**Tests.** `TestAScriptWithoutKeysJoinsItsTransaction` and `TestNoRequestEndsTheProcess` in `internal/redis/server`. The second puts every command through `MULTI`, `HS.DO`, scripts and sends, and met the same panic by itself.
