# A SIGTERM refused a busy iovalkey for two minutes, and still split a slow pipeline

**Found by** a model, testing [an earlier fix](bug-info-first-repeats-a-pipeline.md) on real processes. No release had either.

| It showed as | Cause |
|---|---|
| ioredis 5.4, with a 40 kB value now and then, got `TRYAGAIN: the node is stopping` for everything, and the node did not exit | It passed for a batch at one poll, and was then waited for as long as it sent 128 KiB a second |
| go-redis 8, which had opened with `info`, paid credits twice over a slow link | The node was not behind with it at that poll, so it passed for ioredis |

**Fix.** All the polls of a stop are counted, not one. ioredis writes each request by itself, so a poll that follows its input mostly finds it between two requests. A pipeline is found so at its end, and otherwise by chance. A lead of five finds either way decides, and short of that the old sign does. One that was refused, and then shows itself as ioredis, is no longer waited for on account of its rate.

**Turned down.** Closing as soon as a refused connection is no longer ahead. Refusals are quick, so a true batch soon is not either.

**Cost.** A nameless ioredis that the node is behind with for most of the first 2 s is refused for some 2 s more. One that fills its link is waited for as an unknown library is.

**Not covered.** A nameless pipeline that opens with `info`, lasts 2 s, is kept up with, and arrives in whole requests: `TestAStopNeverSplitsAPipelineThatOpensAndSendsLikeIoredis`. The node sees just what a busy iovalkey would send.

**Open, and new with this fix.** Another model showed that most polls also find a true iovalkey amid a request if its link is about half used, or waiting if it sends `SCAN`s. It is then refused for up to two minutes, where v0.5.0 refuses nothing. The fix stays, as one of the bugs that it cured wrote twice. `clients/stop_refuses_iovalkey_that_waits.py` is expected to fail.

**Tests.** `TestAStopSplitsNoBatchForOpeningLikeIoredis`, `clients/stop_refuses_older_ioredis.py` and `clients/info_first_repeats_a_slow_pipeline.py`. The first had modelled a batch as whole requests beside a deep backlog, which is just what the busy ioredis is. Its batch now ends amid requests, and is followed for twice as long.
