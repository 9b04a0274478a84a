# Give caches half of a large machine

**Decision.** The default `memory` rises from a quarter of the machine at 8 GiB to half at 12 GiB. Pebble's cache stops growing with it, and followers may fill three quarters of the rest.

## The problem

On [twelve machines](../measurements/whole-load.md) of 16 GiB with 10 million users, each node that took a lead then looked 2,000 to 9,000 keys a second up in Pebble, and used 0.6 cores more, for tens of seconds. One host had never shown it, since its users fit anywhere.

The users' hot keys take 3.5 GB. The default was 4 GiB, of which tables had two thirds, and followers could fill five eighths of what unsaved writes had left. That is 1.0 to 1.7 GB, on a machine with 10 GB free.

## Options

| Option | Verdict |
|---|---|
| Tell operators to set `memory` | The defaults should carry the load that the sizing page describes. |
| Half of any machine | A small node's buffers, garbage and program take about as much as its caches. |
| Keep only the users who were active lately | A follower sees writes, but no reads. It also must have a dead region's users. |
| **Half of a large machine** | Tables lie outside Go's heap, so garbage no longer has to grow with them. |

## Result

On twelve other machines of that kind, tables held 6.3 GB, and lookups stayed under 5 a second through 45 handovers. The process took 12 GB, a quarter of it garbage, since that was still allowed half of all that is in use. It now gets half of the live heap and at most 1 GiB more.

The cost is that less is left for the page cache, which serves old orders.

## What else grows with the caches

Calls are admitted only while the process uses under three quarters of its machine, and beyond that 64 at a time. Caches of half leave 3 GiB of 12 for everything else. Reading found two things that could take those. Neither was run to its end on real nodes, as each needs hours.

| What | Could take | Now |
|---|---|---|
| The log's index, with a large `kept_log` and a region away for hours | 3 GiB | The caches give it what they have beyond a quarter of the machine. Capping it instead would have halved how long a region may be away. |
| Gaps between records. They were closed by the goroutine that also purges and collects, and so not for as long as that work rested. | 2.4 GiB, not 0.6 | Closing them, and counting the tables of `ONCE` ids, have a goroutine of their own. |

Shifting sizes alone did no harm. At half scale, with `memory` of 3 GiB and a machine said to have 6, values went from 33 kB to 8 kB and back, 2.8 GB each time. The process peaked at 78% of the machine, and no write was refused.
