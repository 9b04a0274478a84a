# Leads avoid machines that stall

## The problem

A write meets its leader twice and a read once, and no protocol hides a leader that stands still. With each region's members stopped at random for 2, 5 and 20% of the time, the p99s of writes and reads were 107 and 20 ms, against 68 and 1. No lead moved: the rule for a throttled node asks for a mean wait of 5 ms, and such stalls give under 2. A trial that moved leads by a sleeping thread's lateness reached 84 and 8, but with one lead a node.

## The gauge

| Option | Verdict |
|---|---|
| The kernel's stolen time | It has no lengths, and misses a stopped process. On 48 machines, one that lost 40% of its time stalled for 8%. It stays, for starvation. |
| The lateness of the host's turns, less the processor time | A busy node's other threads excuse any stall under 10 ms. |
| A sleep of 4 ms, as in the trial | 250 wake-ups a second, on idle nodes too. |
| **A timer every 20 ms, or every 250 on a node that uses under 5% of a core** | It samples, so one second's figure is rough. Each look that is over 2 ms late counts for its whole interval, which makes the mean right at either rate. Every 10 ms cost 1% of the shop's processor time. |

A process whose own threads fill the machine seems to stall too. Its leads then go only to a machine with room, which is no mistake.

## The rule

A leader sets the best of its last three spans of 4 s against a member's worst. It moves if that is half as much again, and 3 points more. So one long pause moves nothing, nor does chance among machines that are alike, and a noisy machine keeps its leads for 10 to 16 s. They go back once it has been about as quiet as their holder for 12 s, and has rested for 24. That goes by the best spans. By the worst, one bad spell of the holder's sent four leads back to a machine that stalled four times as much. And on a crowded host a node without leads had worst spans of 17 to 26% beside its holder's 10, so that it once got none back in 90 s.

The best span may be 3 points over the holder's. Allowing half as much again too left no gap between going and coming back. With stalls of 2, 5 and 20%, leads then returned to the noisiest machine in 16 of 48 simulated runs of 106 s, and now do in none. The test's one seed had passed by luck. A second reader's 48 other seeds had 12 returns before and none after. But 48 more, with other stalls, had 3. So a return is rare, and still possible.

All can leave at once, as stalls do not follow a lead. A taker gets at most half as many again as its plan, must stay under 75% of its machine, and must have been saturated no more often than the giver in the last minute. If a burst saturates it, the leads go straight back: stalls cost a tail, and a full node costs refusals.

## In the simulation

With one, four and eight leads a node, all of the noisiest member's have left within 16 s, each once, and none moves in the next 45 s. Six machines that all stall for 2, 7.5 or 20% move none in two minutes. One random run in six now has all its nodes stall.

## On real processes

`test/faults/load/leads_leave_noisy_machines.py` ran at 160,000 operations a second, with four leads a node, on twenty cores that other programs kept 90% taken. **No lead moved,** as no member had room. The host also added about 3 points to every node's stalls. A build that halved the share that is taken then showed the rest of the rule:

| One run each | Handovers | Leads of the three | Write; read p99 of the median second, of the last eight, ms |
|---|--:|---|--:|
| As it is | 0 | 4, 4, 4 | 120; 32 |
| With the machine taken for half as full | 4 in each region | 6, 6, 0 | 102; 18 |

Without any stalls of ours, that host gave about 86 and 8. So the aim of 15 ms more for writes and 10 for reads is not shown. It needs a quiet host.

Letting a lead go to a machine that is merely no fuller than its own would have passed here. But in a burst on separate machines, all are about that full, and half as many leads again would tip the taker over.
