# Leads came back all at once to the machine that they had filled

**Found in** [the whole load](../../measurements/where-the-time-goes.md#the-whole-load-with-room-on-each-machine). One slow machine could carry two of its four leads. Every half minute it got three back within a millisecond, refused calls for about five seconds, and gave them up one by one.

Each node's refusals in the burst were counted for spans of 5 s, by the most leads that it had gained within 3 s, in that span or the 7 s before:

| Leads gained | None | One | Two | Three or more |
|---|--:|--:|--:|--:|
| Spans | 4,462 | 701 | 302 | 151 |
| Refusals in a span | 448 | 1,673 | 3,413 | 15,645 |
| Share of all refusals | 30% | 18% | 16% | 36% |

That overstates the harm, as leads also arrive together when a neighbour is robbed.

**Cause.** Every rule that moves a lead away waits 3 s for the last move to show. The rule that gives one back did not. Each holder asked whether one more lead would fit, from the same report, and all got their answer at the moment that report changed. A new lead is also at its dearest, as its data is cold and its callers have a backlog.

**Fix.** Holders cannot see each other, so the node itself offers to take back one lead at a time, and none within 3 s of a change. For the others it says that it is still resting, so no message changed. A saturated holder may ignore a rest, and now waits for each node's last move to show.

This holds only for leads that load or starvation took away, for a minute after the node's last trouble, and on a machine that is at least a quarter taken. A restarted node's leads return as before.

**What failed.** At first it held on any machine. `TestLeadsLeaveAStarvedNodeUnlessAllAre` then failed, rightly: an idle machine took 12 s to get four leads back, where it had taken under 6.

On 48 machines, nodes then [gained several leads half as often](../../measurements/where-the-time-goes.md#the-whole-load-with-leads-that-return-one-at-a-time), and refused a third as much in those spans. The model of rented machines shows no change, as a move costs nothing in it. That is also how the bug went unseen.

**Test.** `TestLeadsComeBackToABusyMachineOneAtATime`. Without the fix, all four come back in the same 100 ms.
