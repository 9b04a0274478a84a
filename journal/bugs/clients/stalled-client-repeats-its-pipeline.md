# A client that stalled for 30 s ran its pipeline twice

**Found by** a model, reading the patrol. After a cut of 35 s in the middle of a redis-py pipeline, 1,636 of 4,000 users were credited twice, with no error. A paused client did the same. Valkey waits, and runs it once.

**Cause.** The patrol closed a connection that had stood amid a request, or taken no replies, for 30 s. redis-py answers a closed connection by sending the whole pipeline again.

**Fix.** The patrol [closes no connection that has written](../../decisions/no-cause-to-resend.md). It frees a stalled request of over 32 KiB by refusing and skipping it. A client that takes no replies may be stuck in sending, so from then on its input is read, and refused where it has no room.

**Tests.** `TestAWriterThatStallsAmidARequestIsKept`, `TestAWriterThatTakesNoRepliesIsKeptUntilAnOrder`, `TestASenderThatReadsNothingMeanwhileIsNeverStuck` and `clients/long_cut_repeats_a_pipeline.py`.
