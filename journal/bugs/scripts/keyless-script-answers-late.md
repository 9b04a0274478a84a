# A slow script without keys was answered after 2.2 s

A model found it, trying to break [the higher limit on a script's time](../clients/bullmq-never-finishes-a-job.md), with `test/faults/scripts/keyless_script_answers_late.py`. No release had it.

**Cause.** Such a script got 1.2 s twice: to find its first key, and then to run.

**Fix.** The first run has 500 ms, as before, and its error says to declare a key.

**Test.** `TestAScriptWithoutKeysRunsWhereItsFirstIs` in `internal/redis/server`.
