# A long go-redis pipeline ran up to four times

**Found by** a model, testing clients on real processes. A million credits of 1 left balances of up to 4. With two nodes down, 15,000 paid 30,000, with no error.

**Cause.** go-redis gives a whole pipeline 5 s and then sends it again, while a node slows a batch without bound. It also went on with the backlog of a connection that had been reset.

**Fix.** What has not started 3 s into a go-redis batch is refused, which leaves time for the last answers. The refusal is short, since the client reads nothing until it has sent everything. A reset connection's backlog is dropped, whatever the client.

**Cost.** Such a batch fails in part, and says which part.

**Not covered.** A go-redis that withholds its name looks like any loader, for which nothing may fail, and still resends. So does one that sends over two million commands, whose refusals alone pass the limit on waiting replies.

**Tests.** `TestABatchIsCutOffBeforeGoRedisResendsIt`, `TestTheBacklogOfAResetConnectionIsDropped`.

**A second round.** A model that tested the fix ran go-redis 9.21, whose pipeline still ran three times: releases before 9.22 give up after 3 s. Those are now known by the version that they send, and cut off after 1 s. The same test covers both.

**A third.** A node cannot see a client's timeouts, so the cutoff went by the one default that shows, RESP3. But `Protocol: 2` is often set for other reasons, and left the resend in place. Now every go-redis is cut off, unless its `IdentitySuffix` says `patient`, which a loader with long timeouts has to set. The test covers RESP2 too, and `TestAPatientGoRedisHasNoCutoff` the way out.

**Since replaced.** The mechanism above and its Go tests are gone: see [the two rules](../../decisions/no-cause-to-resend.md) that took their place.
