# A node whose host takes its time

## The problem

On [twelve rented machines](../measurements/whole-load.md), one lost 36% of its time to its host. It kept its four leads, and its region refused requests while the other two nodes had room.

The [rule for a throttled node](leads-follow-load.md#a-throttled-node) could not see it, for two reasons. It goes by the mean wait for a turn, which grows with the square of each stop, and a host takes a few milliseconds at a time. And it excuses a late turn by the whole process's processor time, so on a node that uses over a core, other threads explain everything.

`test/faults/load/starved_node.py` shows the same on one host, with a program that takes 4 ms in every 10 of one node's core.

## The measure

| Option | Verdict |
|---|---|
| Set each pass's length against its thread's processor time | Two system calls a pass. It misses a late wake-up, and the first reactor changes threads. Not built. |
| Compare the members' mean waits, with a lower limit | A follower's are short because it has no callers. [That moved leads in circles](sick-leaders.md#load-told-from-illness-after-all). Not built. |
| **Read the kernel's counts once a second** | Stolen time, and each thread's time in the run queue. On Linux only. |

The first version counted all the time in run queues, and asked for twice another member's share. It never fired: the starved node had 70% withheld, and its sound neighbours 43%. Threads that wake each other wait about as long as they run, even beside an idle core. On the rented machines that was 0.7 to 1.1 cores of waiting for 1.2 of running. So that much now counts for nothing, and the same nodes show 35 to 55% against 1%.

## The rule

A lead leaves a node that has had 25 points more withheld than a member for two seconds, and another every 3 s. It goes back once the difference is under 10, by the median of five seconds, and after a rest of 24 s that doubles each time. A difference, unlike a ratio, stays small when all are starved. A node that wants under 0.3 cores counts for less, so an idle cluster on a busy host moves nothing.

It is a rule of package `balance`, and no illness, because a starved node still has some capacity. In the burst those machines had 1.1 of four cores idle, though a node used only 1.65. Two more leads would have tipped a neighbour over. So a member also reports how much of its machine is taken, by whatever, and gets a lead only if that stays under 75%, or 85% if the giver is saturated.

A node whose busiest reactor is at work for 92% of the time, on a machine with a third to spare, counts as hot, and its usage as all that it can use. It gives a lead only to a node that would then still use less, so a load that would follow the lead stays where it is.

## The first version made things worse

On those machines, at the peak, it moved about 20 leads from each node in 150 s, and 8% of reads were refused in regions that had no fault. Before, none had been. One host had hidden two things.

**A taker was cold.** With 10 million users, the shards that a node followed did not fit its memory. Filling it again for a new lead cost 0.6 cores for tens of seconds.

**Its own load passed for starvation.** At 2.2 cores its threads waited twice as long as they ran, for each other. So it passed leads on, up to four in half a second, to the next cold member.

| Change | Why |
|---|---|
| Waits in the run queue count only if other processes have run more than this one | Otherwise they follow the lead. |
| No lead goes for the sake of load to a member that lacks the shard's hot records | The move would cost more than the starvation. |
| One at a time, and none within 3 s of a change at either node | Each is judged by the effect of the last. The price is that the last of four leaves after 11 s, not 3. |
| The first rest is 24 s, not 3 | A lead had come back just in time for the next spell. |

## The second piled leads up

With warm followers nothing flapped. But a third of the machines lost two of their four cores in that run, and one sound node got 11 or 12 of its region's 12 leads. It carried the peak, 206,000 requests a second, on 1.8 cores. In the burst it then refused for a minute, while a neighbour had over a core idle. Its usage had said little: larger batches made twelve leads cost about as much as nine.

A taker now gets at most twice its plan. And a node that stays strained for two seconds counts as saturated, and may give a lead even to a starved member with idle time. Neither has been run on those machines.

## What is left

- Steal on those machines comes in spells of 5 to 15 s, and only a long one moves all leads.
- A node that one thread bounds gets its lead back after each rest, as nothing remembers its limit.
- The rule for one thread has only a test of the arithmetic.
