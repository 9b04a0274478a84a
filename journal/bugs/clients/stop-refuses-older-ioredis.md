# A SIGTERM refused a busy iovalkey for two minutes, and still split a slow pipeline

**Found by** a model, testing [an earlier fix](info-first-repeats-a-pipeline.md) on real processes. No release had either.

| It showed as | Cause |
|---|---|
| ioredis 5.4, with a 40 kB value now and then, got `TRYAGAIN: the node is stopping` for everything, and the node did not exit | It passed for a batch at one poll, and was then waited for as long as it sent 128 KiB a second |
| go-redis 8, which had opened with `info`, paid credits twice over a slow link | The node was not behind with it at that poll, so it passed for ioredis |

**Fix.** All the polls of a stop are counted, not one. ioredis writes each request by itself, so a poll that follows its input mostly finds it between two requests. A pipeline is found so at its end, and otherwise by chance. A lead of five finds either way decides, and short of that the old sign does. One that was refused, and then shows itself as ioredis, is no longer waited for on account of its rate.

**Turned down.** Closing as soon as a refused connection is no longer ahead. Refusals are quick, so a true batch soon is not either.

**Cost.** A nameless ioredis that the node is behind with for most of the first 2 s is refused for some 2 s more. One that fills its link is waited for as an unknown library is.

**Not covered.** A nameless pipeline that opens with `info`, lasts 2 s, is kept up with, and arrives in whole requests: `TestAStopNeverSplitsAPipelineThatOpensAndSendsLikeIoredis`. The node sees just what a busy iovalkey would send.

**A true iovalkey was still refused.** Another model showed that most polls also find one amid a request if its link is about half used, or waiting if it sends `SCAN`s. It was refused for up to two minutes, where v0.5.0 refuses nothing.

No better guess was found, so the wrong one now costs less. What keeps a pipeline whole is that the stop waits for it. A refusal only hurries it, and only if the node is behind. So such a connection is waited for as before, but served. It is refused once the node has been behind for a second, after a silence, beyond which another pipeline may begin, and in the stop's last 10 s, so that no write is cut off from its reply. While it is served, a poll that finds it waiting goes by how its input last ended. Before it is closed it gets 2 s to catch up, and 2 s more to end a transaction.

Our first try took any waiting for being behind. With twelve `SCAN`s a second a connection is nearly always waiting, and the script still failed.

With eight or nine `SCAN`s a second, a stop now takes 5 to 12 s and refuses nothing, where it had refused some 200 requests. A supervisor that kills the node before its two minutes are up may now find writes in flight, as in any crash. And if the pipeline that is not covered is split, more of it has run.

**Open.** Twelve a second are about all that one connection can run. On a busy machine the node then stays behind, as with a batch, and `clients/stop_refuses_iovalkey_that_waits.py` failed in three runs of four, with 3 s of refusals. It is still expected to fail. With an iovalkey that half fills its link, a stop still takes two minutes, and refuses it for the last 10 s. `TestAStopEndsSoonWithAnIoredisThatUsesHalfItsLink` is expected to fail.

**Tests.** `TestAStopSplitsNoBatchForOpeningLikeIoredis`, `clients/stop_refuses_older_ioredis.py` and `clients/info_first_repeats_a_slow_pipeline.py`. The first had modelled a batch as whole requests beside a deep backlog, which is just what the busy ioredis is. Its batch now ends amid requests, and is followed for twice as long. It now asks that a batch be waited for, where it had asked that it be refused. The serving has `TestAStopRefusesNothingToAnIoredisThatOftenWaits`, `TestAStopRefusesASeemingIoredisOnceServingItCouldDoHarm` and `TestAStopWaitsForATransactionThatItLetBegin`.

**Since replaced.** The mechanism above and its Go tests are gone: see [the two rules](../../decisions/no-cause-to-resend.md) that took their place.
