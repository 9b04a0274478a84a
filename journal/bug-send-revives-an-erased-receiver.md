# A send under way revived an erased receiver

**Found by** a model, listing the manual's warnings.

**The problem.** A send that was made before its receiver's erasure, and ran after it, made the key anew.

**The cause.** Only restored sends were compared with the receiver's tombstone.

**The fix.** All are. One that is no later than the tombstone fails with `ERASED`, and goes back to its sender, who can refund it.

Two of the cluster's own sends must be exempt, which they were not when restored. A purge's step stores a tombstone in its receiver, so the second of two would fail. And a listing of a failure waits for as long as it fails, so erasing the cluster's stream of errors would stop all listings for good.

**The cost.** Each delivery looks for a tombstone.

**Tests.** `TestASendUnderWayRevivesNoErasedReceiver` and `TestPurgesThatCrossFailNoSend`.

## Clocks that differ

**The problem.** The two dates come from different homes, whose clocks may differ by a second or two. With one region 0.8 s fast, its sends revived users who were erased right after. And sends from elsewhere failed, if they came right after an erasure there.

| Option | Against it |
|---|---|
| A margin of two seconds | It fails the first sends to every tag that is used again at once, though all clocks are right. |
| `HS.ERASE` waits that margin out | That takes longer than any answer may. |
| The sender first asks the receiver's home | Each send would take another round trip. |
| The relay measures the difference | It may be in a third region, and comes after the fact. |
| **Both are dated by the fastest region** | Chosen. |

**The fix.** A node pings one in each other region every second, and now also asks it what date it goes by. The node adds to both dates what it lags behind the fastest of those. That is too little by the time that the answer took to come. But a client's next request takes as long, and follows a commit in two regions. So if one write follows the other's reply, its date is the later one.

The first attempt needed no new field, and took each region's second fastest clock from the jury. It passed in the simulation and failed on real processes, where a node keeps to one partner in each region. The second put the date in every answer about the time. Those also serve as probes, so it slowed a takeover over links of 20 kB/s past its test's limit.

**The cost.** Nine bytes a second between a node and each other region, in format 7. While the clocks are right the lag is zero. Otherwise a tombstone, or the `time` of a failed send, may be as far ahead as the fastest region is.

**What is left.** A few milliseconds remain in doubt, as a ping may take that much longer than a request. And a node must hear the fast region: after 6 s of silence its lag fades by 30 ms a second. So the clocks count again once a link has been cut for long, and before `finish-upgrade`. Passing lags on through a third region would cover the cut, but a lag would then echo between nodes long after its cause had gone. `TestClocksThatDifferReorderNothingAcrossACutLink` is expected to fail.

**Tests.** `TestClocksThatDifferDoNotReorderASendAndAnErasure`, `TestTheLagFollowsTheDateOfTheFastestRegion`, and `events/skewed_send_revives_an_erased_user.py`.
