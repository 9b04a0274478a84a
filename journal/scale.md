# Many small nodes, or fewer large ones

Larkspur's load was to fit on 192 cores. Shards are independent, so the first guess was that the shape of the machines would not matter, and that 96 nodes of two cores would give the most disk. That was wrong. [Sizing](../docs/sizing.md#runs-on-separate-machines) describes the machines and has the final figures.

## The options

Twelve nodes, with the data in memory. Each cell is the write p99 in ms.

| Operations a second on a node | One core (`91fe0af`) | Two cores (`e546b40`) | Four cores (`91fe0af`) |
|---|---|---|---|
| 400 | 78 | | |
| 1,000 | 104 | | |
| 5,000 to 5,750 | | 105 | 73 |
| 15,000 to 17,250 | | 156 | 73 |
| 20,000 to 23,000 | | 563 | 74 |
| 35,000 | | 3% answered | 81 |

The builds differ, and the two-core run shared its hosts with others of ours, so the middle column overstates the gap. Its cause is clear all the same. A node's cost hardly depends on its load: twelve used 6.6 cores at 55,000 operations a second and 8.5 at 220,000. Most of that is packets, syncs and wake-ups, whose number the pace of proposals sets. The tunnels charge as much again for the same packets, so a two-core machine was two-thirds busy before it had done much work. The large runs therefore used four cores.

Two ways of buying latency were tried side by side on four cores, as throwaway switches, and neither was kept:

| Write p99 in ms, at operations a second | 12,000 | 48,000 | 192,000 | Cores, on average |
|---|---|---|---|---|
| As it is | 73.7 | 73.6 | 74.6 | 5.7 |
| Both followers get entries at once | 75.4 | 73.9 | 76.5 | 5.8 |
| A quarter of the pause between proposals | 69.5 | 70.3 | 74.9 | 6.2 |

## What the runs found

**A flood cost leases.** Each generator's preload kept 48 MiB in flight. On two-core nodes that was seconds of work: leases ran out, lanes changed hands, and in 512 MiB the nodes were killed for lack of memory. The preload now keeps 1 MiB in flight for each server, which only spares the benchmark. The product's answer is in [overload](overload.md).

**Cold reads starved the protocol.** With 40 million users, 48 nodes answered 1,650,000 operations a second, but offered 2,750,000 they answered 117,000. A node's syncs fell from 800 a second to about ten, so its turns were taking over 100 ms, and leaders lost their quorums. A third of the profile was lookups in Pebble, some of them inside the turn, which ran up to 1,024 calls for each shard. No run with the data in memory had shown this on four cores. `f9ce856` bounds a turn by time. With it, 96 nodes took the whole load, but a burst still set off elections that went on after it ended. That is unsolved, and 48 nodes were not tried again.

**Two reads were too old.** In those elections, two reads of one user's balance, without a token, showed fewer payments than `bench` thought they were owed. Nothing was lost. The cause is not established. One candidate is that the visit had earlier read through another region, whose copy was newer, and then moved to a node that knew nothing of that read. The promises allow that without a token, and now say so. Looking for others turned up a real gap: a former leader could apply an entry, and confirm its write, before a saturated successor had. `64b18af` closes it. Which of the two it was is not known, and the run was not repeated.

**Generators did not scale either.** A part owned every n-th user, so every generator talked to every node of its region. Parts now own ranges of slots. They also all asked the same node for the slot map, and now pick one at random. The first generator still polls every node's metrics each second; that was switched off for the runs on 96 nodes and more, and the preload's patience was raised to two minutes.

**Runs disturb each other.** Twelve nodes showed 76 to 104 ms, in no order of rate, while another cluster was being loaded on neighbouring machines. On the same machines, later, they showed 73 to 85 ms, rising with the rate. Time was lost looking for the cause in the product.
