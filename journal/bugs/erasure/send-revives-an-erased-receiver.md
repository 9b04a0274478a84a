# A send under way revived an erased receiver

**Found by** a model, listing the manual's warnings.

**The problem.** A send that was made before its receiver's erasure, and ran after it, made the key anew.

**The cause.** Only restored sends were compared with the receiver's tombstone.

**The fix.** All are. One that is no later than the tombstone fails with `ERASED`, and goes back to its sender, who can refund it.

Two of the cluster's own sends must be exempt, which they were not when restored. A purge's step stores a tombstone in its receiver, so the second of two would fail. And a listing of a failure waits for as long as it fails, so erasing the cluster's stream of errors would stop all listings for good.

**The cost.** Each delivery looks for a tombstone.

**Tests.** `TestASendUnderWayRevivesNoErasedReceiver` and `TestPurgesThatCrossFailNoSend`.

## Clocks that differ

The two dates come from different homes, whose clocks may differ by a second or two. With one region 0.8 s fast, its sends revived users who were erased right after. And sends from elsewhere failed, if they came right after an erasure there.

| Option | Against it |
|---|---|
| A margin of two seconds, which was chosen in the end | It fails the first sends to every tag that is used again at once, though all clocks are right. |
| `HS.ERASE` waits that margin out | That takes longer than any answer may. |
| The sender first asks the receiver's home | Each send would take another round trip. |
| The relay measures the difference | It may be in a third region, and comes after the fact. |
| Both are dated by the fastest region | It was built, and undone. |

**The attempt.** Each node added to both dates what it lagged behind the fastest region. A lag is too small by the time that news takes to come, but a client's next request takes as long. So with whole regions 0.9 s apart, the simulation ordered all but writes within 5 ms of each other, and real processes agreed.

- The jury's clocks would not do for it, as a node keeps to one partner in each region. So nodes asked that partner what date it went by.
- The date could not go in every answer about the time. Those also serve as probes, and it slowed a takeover over links of 20 kB/s past its test's limit.

**Why it was undone.** A model that tested it found that each node had a lag of its own. With two fast clocks in a region of five nodes, or for a second after a step, leaders in a region with right clocks were 0.8 s apart. A fifth of their erased users got the sent value back, where none had before. `events/wrong_clocks_reorder_erasures_in_a_right_region.py` guards against that. A cure needs one lag that a region's nodes agree on, and that never falls at once.

**The fix.** A send fails if it is dated up to 2 s after the tombstone. That is twice the widest spread of clocks that a node accepts. A send that fails goes back to its sender, so the margin loses nothing, while a revived user cannot be noticed. A tag that is used again takes no send for 2 s, give or take the clocks' difference.

**Tests.** `TestASendFromAFastClockRevivesNoErasedReceiver`, `TestClocksThatDifferDoNotReorderASendAndAnErasure` and `events/skewed_send_revives_an_erased_user.py`. Where tests had a send follow an erasure, it now waits the margin out.
