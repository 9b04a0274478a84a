# A SIGTERM split the pipeline of a client that had opened with `info`

**Found by** a model, testing clients on real processes. go-redis 8 checked the server with `Info`, and then sent batches of credits. A stop made it pay some twice, with no error. No release had it.

**Cause.** A nameless connection that opens so [counts as ioredis](ioredis-picks-any-replica.md), which may be closed anywhere. But any application can send that word.

**Fix.** Such a connection is closed at a silence, like an unknown one. If it has none in 2 s, it is closed then, unless it has written and is amid a batch, whose rest is refused. A drain spares it likewise.

**Turned down.** Treating it as unknown in every way. A busy iovalkey never falls silent, and would be refused for up to two minutes at every stop.

**Cost.** A stop takes up to 2 s with iovalkey or an old ioredis connected, and delays their last reply by up to 300 ms.

**Not covered.** How a batch is told from a busy ioredis [had to be mended](stop-refuses-older-ioredis.md), which says what is left.

**Tests.** `TestAStopSplitsNoBatchForOpeningLikeIoredis` and `clients/info_first_repeats_a_pipeline.py`.
