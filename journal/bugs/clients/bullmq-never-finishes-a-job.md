# BullMQ never finished a job, and `XADD MAXLEN` failed for good

A model found it, trying reports from the field, with `test/faults/field/bullmq_never_finishes_a_job.py`. BullMQ removes all surplus jobs in the script that finishes one. With 40,000 of them that passed the limit on work, and was undone every time. `XADD MAXLEN 1000` on a long stream did the same.

**Cause.** One limit of 100,000 steps bounded both a write's own time and what every replica has to apply. Most of the script's steps only look for keys that do not exist.

**Fix.** A script may take 1,000,000 steps and 1.2 s. Only 100,000 of the steps may write, so a replica has no more to apply than before. A trim that leaves few members now stores those anew, and drops the old value in constant time. That serves streams, lists and sorted sets. An `XADD` that must both remove and keep many entries removes what fits, and leaves the rest to the next.

On a busy host such a script ran for 0.74 s, and was answered in 0.9 s. Another user of the shard waited up to 73 ms, or 127 ms just after a restart.

**Cost.** A runaway script holds its partition and its turn for 1.2 s, and not 0.5. A script's runs with the small and the large heap now share that time. Such a stream stays over its `MAXLEN` for a few entries.

**Tests.** `TestAScriptHasMoreStepsButNoMoreWrites`, `TestAProducerCanTrimALongStream` and `TestALongCollectionCanBeCutDownToAFewMembers` in `internal/redis/command`.

**On busy cores it still fails.** The script needs about 0.5 s of a processor, spread evenly over the interpreter and its 120,000 commands, and the limit counts the time that it waits for one. The longest limit that leaves time to answer is 1.55 s. With twelve nodes and two or five endless loops on two cores, that finished the jobs in 1 of 4 runs, against 0 of 3, and the rest got `TRYAGAIN`. It would also give runaways that error in place of the limit's, so it was not kept. Counting only processor time meets the same deadline: with under a third of a core, no limit lets the script be answered within 1.8 s. `TestWaitingForAProcessorTakesNoneOfAScriptsTime` is expected to fail.
