# A SIGTERM made redis-rb run a pipeline twice

**Found by** a model, reading the code while it tested clients. On real processes, a million credits from redis-rb 4.8 through a load balancer paid the first users twice.

**Cause.** After 2 s a stop refused the rest of a pipeline only to go-redis and redis-py, by their names. It closed any other connection wherever that was.

**Fix.** The default is the other way round: any connection that has written is refused until it falls silent, unless its library is known to resend only what had no answer.

**A wrong guess.** We took a batch to show as a backlog or as unread replies. But refusing is faster than Ruby sends, and a proxy takes megabytes of replies, so the script still failed, at 4 s. A client that sends 128 KiB a second now counts too.

**Cost.** An unknown library that shares one connection, and never falls silent, cannot be told from a pipeline. It gets `TRYAGAIN:` for 2 s before it is closed, and at that rate for up to two minutes, which the stop then takes. Lettuce and StackExchange.Redis are spared by their names, though neither has been run.

**Left.** A pipeline is still split if its sender halts in it for 300 ms, or is slower than that rate after 4 s while its replies are taken. `TestAStopNeverSplitsAPipelineWhoseSenderHalts` and `TestAStopNeverSplitsASlowPipelineWhoseRepliesAProxyTakes` are expected to fail.

**Tests.** `TestAStopNeverSplitsAPipeline`, `TestAStopTellsASlowPipelineFromAClientThatReadsAsItSends`, `TestAStopWaitsForAPipelineWhoseRepliesAProxyTakes` and `clients/stop_repeats_a_nameless_pipeline.py`.
