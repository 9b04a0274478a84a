# An overloaded leader that was cut off kept its lead

## What happened

In the simulation, a region's three nodes were overloaded, and its leader then lost its links to all other regions. The other two members still had theirs. No write of that region's users was confirmed in the next 30 s, in four seeds of four.

## Cause

A leader hands over to a member that reaches more regions. In a flood, late probes had passed for such a cut, so [the process's window](../../decisions/process-window.md) came with a rule that a strained leader ignores that verdict until its strain is gone. But strain can last as long as a day's peak, and the cut does not end it.

## Fix

A strained leader waits 3 s for the verdict, where a busy one waits 1 s. Any moment in which it reaches as many regions starts that time again. `TestAnOverloadedLeaderThatReachesNoOtherRegionHandsOver` is the gate.

With the busy leader's second, writes were back after 2.0 to 2.3 s. That had let 29 leads go in one flood, which is why it was not taken. With 3 s, `load/flood_on_many_shards.py` passed twice on a crowded host: 23,500 and 17,600 writes a second, with 8 and 0 elections. The second run had no handover for this cause, and the first was not looked at.

## A dead leader under overload

The same setup, with the leader killed, confirms writes again after 0.8 to 2.1 s in twelve seeds, and 1.24 s on average. Without the strained followers' extra 150 ms it takes 0.8 to 1.8 s, and 1.13 on average. So the target of one second is missed under overload either way. `TestOverloadedFollowersStillReplaceADeadLeader` had come to ask only for an election, and now asks for writes within 2 s as well.

Busy followers have since been kept from splitting the vote. Writes are now back within a second in twenty seeds of twenty, and the test asks for that again.
