# Pipelines that keep halting outlasted a stop

**Found by** [the model of redis-py](../../decisions/parts-of-a-connection.md#what-the-models-of-clients-show), with pipelines that halt for up to 1.45 s. It has not been tried on real nodes.

**How it showed.** The stop ran for its whole two minutes, and a node then closes what is left. The test only logged that. Once it also asked what that close would do, callers sent writes again that had run, in 14 of 2,000 seeds.

**Cause.** redis-py's connections are closed together, once all are held between pipelines. Those that are held are released at the end of each round, so that no write waits long. A stop's last 20 s refuse new calls for just this case, but a release forgot that stage until the next poll. So each pipeline's first write still ran, and the connections were never all held.

**Fix.** After 100 s, a connection that is held stays held, and its requests are refused at the end of their round. Every seed now ends in time, and repeats nothing.

**Still open.** In 21 of the 2,000 seeds the stop lasts those 100 s, and so refuses requests. Holding connections sooner would refuse requests in the stops that now end by themselves.

**Test.** `TestAStopWaitsForRedisPyHoweverItHalts`. Its last part is expected to fail.
