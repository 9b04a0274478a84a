# While a node's buffers were full, go-redis sent a pipeline twice

**Found by** a model, testing clients on real processes. No fault is needed: three slow exports filled the buffers.

**Cause.** go-redis is [refused the rest of a batch](long-pipeline-runs-again.md) before it would send all of it again. But a connection that waited in the line for the budget was not read at all, so those refusals came too late.

**Fix.** From its cutoff it passes the line, as it then adds only short refusals.

**Cost.** Those can take the node past its limit on buffers, up to twice that. There it waits again, and the client may still resend.

**Tests.** `TestABatchThatIsCutOffWaitsInNoLine` and `clients/full_buffers_repeat_a_go_redis_pipeline.py`.
