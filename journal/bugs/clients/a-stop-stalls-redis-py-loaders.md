# A clean stop took 105 s under redis-py's bulk loads, and then stalled them for minutes

**Found by** a model, running the test of planned steps with `-every-step`.

**Causes.** A stop [closes all of redis-py's connections together](a-stop-repeats-asyncio-writes.md), once each is between two pipelines at the end of a round of 1.6 s. Loaders whose pipelines outlast a round were never all there at once, until the node refused them after 100 s. And the blocking cluster client sends a pipeline that meets the close again one write at a time, each a round trip between regions.

**Fix.** On the cluster port, a stop runs a long pipeline but answers its last request with a bare `TRYAGAIN`. Both cluster clients send that one again by itself, up to 16 times, and it is put off at each round for up to 19 s. So each loader comes to rest with one request waiting, and has only that to send to the next node.

Standalone clients would give that error to the application. But they do not close their other connections, and with cluster ports no cluster client uses the client port. So after 10 s its connections are left to part one by one, unless the process has ever met redis-py without cluster ports.

**What failed.** The first version lacked the second part, and the stop still took 88 s.

**Turned down.** Refusing the pipeline would end a loader that now only waits. Holding it for longer than a round would outlast clients' timeouts, and the asyncio client then closes all its connections.

**Cost.** The last write of a long pipeline waits until the node closes its connections. Stops under the test's loads took 7 to 15 s.

**Left.** A long pipeline that first comes in the second after the close is still sent again one write at a time.

**Tests.** `TestAStopLeavesALoaderOfRedisPyOneRequestToSendAgain` and `TestAStopDoesNotWaitForAllStandaloneLoadersAtOnce`.
