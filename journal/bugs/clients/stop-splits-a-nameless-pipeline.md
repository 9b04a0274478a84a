# A SIGTERM made redis-rb run a pipeline twice

**Found by** a model, reading the code while it tested clients. On real processes, a million credits from redis-rb 4.8 through a load balancer paid the first users twice.

**Cause.** After 2 s a stop refused the rest of a pipeline only to go-redis and redis-py, by their names. It closed any other connection wherever that was.

**Fix.** The default is the other way round: any connection that has written is refused until it falls silent, unless its library is known to resend only what had no answer.

**A wrong guess.** We took a batch to show as a backlog or as unread replies. But refusing is faster than Ruby sends, and a proxy takes megabytes of replies, so the script still failed, at 4 s. A client that sends 128 KiB a second now counts too.

**Cost.** An unknown library that shares one connection, and never falls silent, cannot be told from a pipeline. It gets `TRYAGAIN:` for 2 s before it is closed, and at that rate for up to two minutes, which the stop then takes. Lettuce and StackExchange.Redis are spared by their names, though neither has been run.

**A sender that halts.** Any 300 ms of silence passed for the end of a pipeline. A writer's first silence now has to last 1.5 s, and so does any while its replies lie unread. Its last byte is still released after 300 ms, as redis-rb waits only a second. A client that was waiting for that goes on, and is closed at its second silence. So a stop takes up to 1.5 s if anyone has just written, and delays two replies on each connection.

**A sender that halts again.** redis-rb, stopped for 0.6 s after every 0.25 s, still paid twice. A client that awaits its replies cannot go on sending while their last byte is withheld. So a silence that follows six polls with new requests is now treated as the first is, however many there were, and does not count against the rate. A drain does the same, and spares the connection if it goes on. Any rate now counts from redis-py, which shares no connection, and from a client that most polls find amid a request.

Its script paid nobody twice in three runs. In one of them, on a starved machine, the client lost its connection near the end, and we did not find out why.

That costs time. A loader whose pipelines each take 150 ms even when refused, and which ignores errors, is refused for up to two minutes. So is an unknown library that shares a connection over a slow link which it half fills.

| Turned down | Why |
|---|---|
| Withholding four bytes, and letting them go one by one over 1.5 s | It would tolerate every halt and refuse nothing. But go-redis gives all its replies one deadline, and would send a slow batch again. |
| Closing when a request promptly follows the last byte's release | A client that pauses between requests never shows that, and a halt of just over 300 ms does |
| Waiting for any writer that never falls silent | Each stop would refuse every nameless multiplexer for two minutes, and then close it just as blindly |

**Left.** A pipeline is still split by a halt of 1.5 s, or by one of 300 ms that follows under 150 ms of sending, unless that is its first in a stop. So it is if an unknown library sends it request by request, below that rate, for 4 s while its replies are taken. In each case the node gets the same bytes at the same times as from a client that a stop has to close: an idle one, one that pauses between its requests, and one that shares its connection. `TestAStopNeverSplitsAPipelineWhoseSenderHaltsAgain` and `TestAStopNeverSplitsASlowPipelineWhoseRepliesAProxyTakes` are expected to fail.

**Tests.** `TestAStopNeverSplitsAPipeline`, `TestAStopTellsASlowPipelineFromAClientThatReadsAsItSends`, `TestAStopWaitsForAPipelineWhoseRepliesAProxyTakes`, `TestAStopNeverSplitsAPipelineWhoseSenderHalts`, `TestAStopKeepsAWriterWaitingOnlyBrieflyAndRefusesItNothing`, `TestAStopNeverSplitsALongPipelineHoweverOftenItHalts`, `TestADismissalNeverSplitsALongPipelineThatHalts`, `TestAStopWaitsForAPipelineOfAnyRateThatShowsItself`, `clients/stop_repeats_a_nameless_pipeline.py` and `clients/stop_repeats_a_halting_pipeline.py`.

**Since replaced.** The mechanism above and its Go tests are gone: see [the two rules](../../decisions/no-cause-to-resend.md) that took their place.
