# A SIGTERM made redis-rb run a pipeline twice

**Found by** a model, reading the code while it tested clients. On real processes, a million credits from redis-rb 4.8 through a load balancer paid the first users twice.

**Cause.** After 2 s a stop refused the rest of a pipeline only to go-redis and redis-py, by their names. It closed any other connection wherever that was.

**Fix.** The default is the other way round: any connection that has written is refused until it falls silent, unless its library is known to resend only what had no answer.

**A wrong guess.** We took a batch to show as a backlog or as unread replies. But refusing is faster than Ruby sends, and a proxy takes megabytes of replies, so the script still failed, at 4 s. A client that sends 128 KiB a second now counts too.

**Cost.** An unknown library that shares one connection, and never falls silent, cannot be told from a pipeline. It gets `TRYAGAIN:` for 2 s before it is closed, and at that rate for up to two minutes, which the stop then takes. Lettuce and StackExchange.Redis are spared by their names, though neither has been run.

**A sender that halts.** Any 300 ms of silence passed for the end of a pipeline. A writer's first silence now has to last 1.5 s, and so does any while its replies lie unread. Its last byte is still released after 300 ms, as redis-rb waits only a second. A client that was waiting for that goes on, and is closed at its second silence. So a stop takes up to 1.5 s if anyone has just written, and delays two replies on each connection.

**Left.** A halt looks just like an idle connection, or one that awaits its replies, and a stop has to close those. So a pipeline is still split by a halt of 1.5 s, by a second one of 300 ms, or if it is slower than that rate after 4 s while its replies are taken. Tolerating every halt would leave each busy writer to be refused. A drain still goes by the first silence. `TestAStopNeverSplitsAPipelineWhoseSenderHaltsAgain` and `TestAStopNeverSplitsASlowPipelineWhoseRepliesAProxyTakes` are expected to fail.

**Tests.** `TestAStopNeverSplitsAPipeline`, `TestAStopTellsASlowPipelineFromAClientThatReadsAsItSends`, `TestAStopWaitsForAPipelineWhoseRepliesAProxyTakes`, `TestAStopNeverSplitsAPipelineWhoseSenderHalts`, `TestAStopKeepsAWriterWaitingOnlyBrieflyAndRefusesItNothing` and `clients/stop_repeats_a_nameless_pipeline.py`.
