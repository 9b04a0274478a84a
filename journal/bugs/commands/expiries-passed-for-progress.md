# A busy channel never repeated its forwarded writes

**Fixed. Found by** an independent check of clients' histories, with a region killed and links that lost 1% of their packets. For 14 s, every write that us-east forwarded to one lane of one shard ended in `UNKNOWN` after 1.6 s. That lane's own region wrote it in 50 ms all the while. Nothing was lost or ran twice. It began just after a forwarded write of 300 KB. The code is that of v0.6.0.

**Cause.** A home takes a channel's writes only in sequence, and drops all that follow a gap. So after a gap nothing gets through until the sender repeats its requests, or the channel is empty. Two rules put the repeat off:

- A large request put it off by 1.5 s for the whole channel, even for the requests that had been sent before it. One large write a second did so for good.
- Any change of the oldest request counted as progress, and put it off by 200 ms. That included a request that expired. After a wait of 1.5 s requests began to expire, and more than five a second did so for good.

This was worked out from the history and the code. The history does not show what made the gap.

**Fix.** An expiry is no progress. A large request gives its time only to itself and to those behind it, which each request notes as it is sent.

**Not chosen.** Repeating at every expiry would send a slow link its large requests many times a second. Having the home keep what follows a gap, or report the gap, would recover sooner, but needs memory there or a new message.

**Test.** `TestABusyChannelRecoversFromALostLargeWrite` has one case for each rule, and both fail without the fix. `TestWritesBehindALargeOneAreGivenItsTime` holds on to the patience that slow links need.
