# The batch of a client that was cut off ran over its later writes

**Found by** a model, reading the code of the [spool](slowed-batch-repeats-in-asyncio.md). On real processes, a redis-py client lost its link amid a batch, gave up after 5 s, and had 100 orders set to `shipped` on another connection. The batch then overwrote them all.

**Cause.** A batch was dropped only once a reply met a reset. Across a cut none comes, and a spool can hold minutes of work.

**Fix.** Between two reads of any client's batch, the node asks its system whether that client still answers. If it has been silent for a second, and has left two retransmissions or probes unanswered, all that waits is refused, as after a pause.

**Turned down.** Waiting until the client is heard again. A closed socket's last packets would pass for that.

**Cost.** A system call for each 32 KiB of a batch. An outage of over a second fails the rest of a batch, even if its client would have waited.

**Not covered.** Other systems than Linux, and a proxy that goes on acknowledging for a client that it has lost. What had yet to arrive is [held back by the network](../replication/write-held-back-by-the-network.md).

**Tests.** `TestTheBatchOfAClientThatIsCutOffRunsNoFurther` and `clients/cut_off_batch_runs_late.py`.
