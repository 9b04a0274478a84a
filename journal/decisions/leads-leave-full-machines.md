# Leads leave machines that are full

## The problem

In [the whole load's burst](../measurements/where-the-time-goes.md#the-whole-load-after-the-redesigns), nodes refused for minutes while they kept their leads. One refused for 80 s with four, and nothing with three. A stand-in refused 30,000 calls a second with five, beside a member that led nothing and had three idle cores.

The rule for a hot node asks that the taker *use* fewer processors. But a slow or robbed machine is full at the usage of any other. The rule for a starved node asks for a taker with a better past and few extra leads, which is right for the sake of a tail, and wrong once calls are refused.

What a machine had left did predict its refusals:

| Idle cores, of six | Under 1 | 1.0 to 1.2 | 1.2 to 1.4 | 1.4 to 1.6 | More |
|---|--:|--:|--:|--:|--:|
| Share of 5 s samples with over 500 refusals a second | 43% | 32% | 19% | 4% | 1% |

## The rule

`Offloads` passes a lead from a saturated node on a full machine to any member that is not saturated, and whose machine would still be less full. A rest that follows ends once the machine is half as full, as doubled rests otherwise outlasted the load.

## Options

Each machine's recorded steal and stalls were replayed for 300 s into the simulation, with its speed fitted from the run. A lead cost 0.23 cores and the rest 2.75, and a node refused in proportion beyond 4.75. The replay refused 3.2% under the old rules, where the run had refused 2.8. These are means over its four regions.

| | Refused | Handovers in a region | Handovers in `TestLeadsMoveOnlyWhereThatHelpsARegionAtItsLimit`, of 60 allowed |
|---|--:|--:|--:|
| No lead moves | 11.2% | 0 | 0 |
| The old rules | 3.2% | 76 | 47 |
| Compare what is taken of the machines | 2.4% | 111 | |
| And ignore the taker's past and its rest, from the first seconds of saturation | 1.4% | 160 | 78 |
| And let hot nodes that keep up make room too | 1.2% | 198 | |
| **Ignore past and rest, but sit out spells that have proved brief** | **2.0%** | **133** | **42** |

So a third of the gain is given up to keep leads steadier. Longer rests, and a check of the planned node's room before a lead goes back, saved no handovers. The replay is a model: it has no late turns, and a move costs nothing in it. The rule has not run on separate machines.

The price is that [a lead which fits nowhere is passed round](../bugs/load/a-lead-that-fits-nowhere.md).

No rule can do much more there. Late in the burst the mean machine had 1.5 idle cores, so whole regions were at the edge.

Reading how full the machine is takes 0.4 ms, which was 3% of a flooded node's CPU. One reading now ends a spell and begins the next (`765b996a`), which halves their number. That was not timed again.

## A wrong guess

I took the threads that queue beside idle cores for wake-ups that the kernel stacks on busy ones. Four threads that were woken together on six cores of one virtual machine started within 0.16 ms at p99, pinned or not. That was a light load, and another processor.
