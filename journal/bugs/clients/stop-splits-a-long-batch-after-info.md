# A stop split a long batch whose connection had opened with `info`

A nameless connection that opens with `info` may be an older ioredis, which never falls silent. So the [rules against resends](../../decisions/no-cause-to-resend.md) closed it 10 s into a stop, wherever it was. v0.6.0 had spared one that looked like a batch, and the test of that had gone with its code.

`clients/info_first_repeats_a_slow_pipeline.py --long` has go-redis 8 send batches that take 15 s each. Four were confirmed, with no error, and users had been credited five times.

Such a connection is now closed only once it has gone 300 ms without being seen amid a request or a bulk load. The script then gives five credits for five batches, and `TestAStopSplitsNoBatchForOpeningLikeIoredis` is the gate.

This does go by where packets end. A wrong guess for an ioredis only makes a stop longer. A pipeline that trickles in as whole requests for over 10 s still looks exactly like ioredis, and is still split. Never closing would end that too, but every stop beside a busy older ioredis would then take two minutes, and refuse it for the last 20 s.
