# A SIGTERM still made redis-py write twice, or drop a `WATCH`

**Found by** models, testing and reviewing [the fix for planned stops](planned-stops-repeat-writes.md). The client was on its defaults.

| It showed as | Cause | Fix |
|---|---|---|
| A pipeline of a million credits ran twice | The node refused the rest of it, but stopped reading after 4 s and exited after 8 s, with replies unread | It stays while the client goes on sending that batch or taking replies, for up to two minutes. One that does neither for 8 s is cut off. |
| With asyncio, a transaction ran unguarded | The node waited for a moment without any open transaction, but the next could begin before the client had met the closed connection and closed all its others | From the start of that wait until the client has had 300 ms to notice, no `WATCH` of redis-py's is answered. A stop closes its connection instead. |

A drain had the second gap too, and has the same cure.

**Cost.** A stop amid that pipeline takes 11 to 14 s, and the supervisor has to allow for it. A `WATCH` of redis-py's can wait a second and get `TRYAGAIN:`, while another of its transactions stays open during a drain or a stop.

**Tests.** `TestAStopRefusesTheRestOfAPipelineHoweverLongItIs`, `TestAStopWaitsForAClientJustWhileItReads`, `TestRedisPyBeginsNoWatchAsANodeStops` and `TestRedisPyBeginsNoWatchAsADrainClosesAnotherConnection`.
