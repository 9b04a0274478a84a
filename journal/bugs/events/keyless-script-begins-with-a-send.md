# A script without keys could not begin with a send

A model found it, testing rights and scripts, with `test/faults/access/keyless_script_cannot_begin_with_a_send.py`. Such a script always got `CROSSSLOT`.

**Cause.** The run that looks for a script's first key has no transaction. The send failed there, which ended the script, and its SHA was taken for its partition.

**Fix.** That run answers `OK` to a send. It costs nothing.

**Test.** `TestAScriptWithoutKeysMayBeginWithASend` in `internal/redis/server`.
