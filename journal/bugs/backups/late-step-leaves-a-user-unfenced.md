# A step that came too late left its user unfenced

**Found by** a model, reading the restore's lease.

**The problem.** If a whole restore's lease had run out as it fenced a large user, it went on to write that user in steps with no fence.

**The cause.** The refusal was stored under the step's `ONCE` id. The retry had a later deadline, so it got `ONCE id was already used`, which the restore takes to mean that the step has run.

**The fix.** A step that is too late does not use its id. All runs of one restore now give the same id too, so none can fence a user again whom another has finished.

**The cost.** None.

**Test.** `TestALateStepLeavesItsOnceIDForTheRetry`.
