# A go-redis pipeline on a slow link runs twice

**Found by** a model, testing go-redis's cutoff on real processes. A pipeline of 6,000 `INCR`s took 4 s to arrive, and its users' home was paused for 2 s near the end. go-redis sent it all again, and 5,900 users were credited twice, with no error. v0.5.0 does the same.

**Cause,** from reading. go-redis's socket takes the whole pipeline at once, so its 5 s run while the link delivers it. The node keeps up with such a sender, does not take it for a batch, and so starts the cutoff's time afresh.

**Tried, and not kept.** The time ran on while input came within 250 ms, and either broke off amid a request or had mostly done so, with calls under way. One run each, through a link of 1,448-byte packets:

| go-redis sends | Today | With the attempt | Valkey |
|---|---|---|---|
| A pipeline in 4 s, with the pause | 5,854 users credited twice | None twice, 1,465 refused | |
| One in 4.9 s, to a far home | All twice | None twice, 2,317 refused | |
| One in 5.5 s | 5,702 four times | 3,285 four times | 5,702 four times |
| 50 full-duplex callers' `SET`s that fill the link, each answered within 0.5 s | No error | 636 of 1,527 refused | |

So the attempt cures only pipelines that arrive within 5 s, and breaks a healthy [shared connection](full-duplex-writers-are-cut-off.md). That greets the node in the same words, and on a full link its packets end anywhere too. Past 5 s refusals cannot help, as they do not hasten the link.

**Also seen.** A pipeline that arrives in bursts half a second apart runs twice in the same way.

**Why it is the library's.** Take two histories. In one, many callers share a connection, and each sends a request as the link has room. In the other, one pipeline lies in the sender's socket. The node gets the same bytes at the same times. Only in the second has a timer been running since the first byte. A server that refuses the second in time also refuses the first, for as long as it lasts. And once the link alone takes the whole timeout, the first writes have run before anything could show it.

The first control, a lone Valkey, had more time left, as it confirms writes that no second machine has. Now it has a replica 180 ms away, as the home is, and the pipeline ends in `WAIT 1 1700`. One run each:

| go-redis sends | Valkey with `WAIT` |
|---|---|
| A pipeline in 4 s | All 6,000 users credited once |
| One in 4 s, and the replica is paused for 2 s | All twice, with no error |
| One in 4.9 s, with no fault | All four times |

So it is among the manual's traps.

**Test.** `clients/buffered_batch_outlasts_the_cutoff.py` is expected to fail.
