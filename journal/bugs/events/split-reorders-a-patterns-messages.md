# After a split, a pattern's subscriber got one channel's messages out of order

**Found by** the independent checker, in its first runs with both splits and subscribers. One got a channel's messages as 159, 156, 160, 161, 162, 157, 158. None was lost. No release had the bug.

**Cause.** A pattern without a whole tag is served by every shard's listener. A region had been cut off during a split. Its processes then learned the new map, and a client subscribed, while the old shard's replica still lagged. That replica went on to apply entries from before the switch, and its listener gave all their messages, though half of the slots were no longer its own. The new shard's listener was giving later messages of the same channels.

The seeded test had missed it, as each of its listeners follows one shard.

**Fix.** A reader gives only messages of its own slots. The others were published before the switch. A `SUBSCRIBE` is confirmed only once the new shard has answered, so nobody was owed them.

**Tests.** `TestAReaderGivesNoMessageOfSlotsThatItsShardHasGivenAway`, and `events/split_reorders_a_patterns_messages.py`, in which about 30 of 113 subscribers heard a wrong order in each of three runs.
