# A following import missed what consumers did

**Found by** a model, reading what the code assumes of other servers.

**How it showed.** It said that the cluster had every change, and Homestead then delivered acknowledged entries again.

**Cause.** The verdict rested on `CLIENT TRACKING`. Redis's source sends no notice for `XREADGROUP`, `XACK`, `XNACK`, `XCLAIM`, `XAUTOCLAIM`, `XGROUP` or `XSETID`, and Valkey 9.1 was silent on those that were tried.

**Fix.** Streams are read again at the cut-over. The verdict no longer rests on notices at all: it follows a walk that found nothing to write.

**Cost.** `Cut over` comes only after the comparison, so an application cannot start during it.

**Test.** `TestAnImportsVerdictIsTrue`, `TestAnImportFollowsRandomCommands`, and `test/faults/outside/follow_misses_consumer_groups.py`.
