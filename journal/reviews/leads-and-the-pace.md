# A second reading of the last changes to leads and to the pace

A tester who had written none of them read these at 1a3eee8e, and one later fix.

| Change or suspicion | Verdict |
|---|---|
| A lead goes back only to a machine that stalls under 3 points more than its holder (1a3eee8e) | Sound. No figures let a lead both leave and return, and its unit test has a case that the old limit fails. Leads returned to the noisiest machine in 3 of 96 fresh runs of the simulation, against 12 of 48 with the old limit. Once all machines stalled alike, they were back within 12 s, or 50 in those three. |
| `TestAPaceDoesNotStayAtItsLeastInVain` settled for 10 s, not 5 | That was weaker. [The pace now comes back sooner](../decisions/pacing-a-flood.md#a-pace-that-came-back-too-slowly), and the test has its 5 s again. |
| `Offloads` may undo itself | It does, and that is [an open bug](../bugs/load/a-lead-that-fits-nowhere.md). |
| A node that was restarted four times got no lead back in two minutes, on two crowded cores | Not reproduced. See below. |

The new limit has a price. A machine that steadily stalls 3 points more than its neighbours keeps the leads that it has, but gets none back after a restart.

## Leads that come back one at a time

[That fix](../bugs/load/leads-came-back-at-once.md) (4cb82270) only delays optional handovers, and changes no message. Its script ran with 36 other seeds, on three and six nodes.

| The holders are | Runs | Leads came back |
|---|--:|---|
| Well | 12 | At least 3 s apart, and all within 13 s |
| Saturated, on machines with room | 12 | The same |
| Saturated, on full machines | 12 | Two or three within 100 ms in all six runs on three nodes, and in none on six |

So it is incomplete where holders are full. `Offloads`, and a saturated holder's return, ignore the rest by which the node says whose turn it is. Two holders then see its last change end in the same report. That was so before the fix too. The plan was restored in every run.

From reading alone: a saturated holder no longer returns a lead early to a member that is cold. And two replicas whose holders decline could keep taking the turn from a third, while their node is in trouble.

## The restarted node

In 48 simulated runs, a node was killed, rebooted, emptied or stopped four times under writes, and its region then left idle. All machines stalled alike, for up to 40% of the time, and their gauges looked as seldom as an idle node's. Its leads were always back within 10 s. So they were in five trials on real processes, with twelve nodes and six busy loops on two cores.

They do stay away for as long as that node alone stalls, even from an idle region. That is meant, and would explain what was seen, but that run's logs were not kept. `TestANodeThatKeptRestartingGetsItsLeadsBackInAnIdleRegion` holds both, and that quiescent leaders notice when the node is well again.

## Whether tests notice leads that flap

| Rule removed | Fails |
|---|---|
| A lead goes back only to a calm machine | `TestLeadsLeaveTheMachineThatStallsMostAndStayAway` |
| A node rests after it has given a lead up for room | `TestASlowMachineThatCannotKeepUpGivesALeadAway`, `TestLeadsMoveOnlyWhereThatHelpsARegionAtItsLimit` |
| A lead leaves only a machine that stalls clearly more | `TestNoLeadMovesAmongMachinesThatStallAlike`, and the first of these |

Seven of the first 60 seeds of `TestSeeds` draw stalls. Nothing had required that any does, and the fixed seeds now must.
