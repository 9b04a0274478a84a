# Leads that flap

## The problem

[Forty-eight rented machines](../measurements/whole-load.md#all-40-million-users) made 1,390 handovers in a run without faults. Some nodes had twice their share, and refused requests. Logs from twelve such machines showed three causes.

- A node gave a lead away after two seconds of saturation, to whichever member had room at that moment. Near a region's limit all are saturated by turns.
- A node fled every spell of stolen time, though most were over before its last lead had gone.
- A lead then stayed away for 24 s, and for twice as long after each repeat within five minutes, however badly its holder fared. So the damping kept the spread uneven.

We had guessed that the rule for a throttled node did much of it, as that moves all leads at once. It never fired in those logs.

## The changes

| Change | Why |
|---|---|
| Members report their *trouble*: the share of the last minute in which they were saturated or starved. A lead goes only to one with about half of the giver's, or 25 points less. | It tells a slow machine from an unlucky second. |
| Saturation moves a lead only after six seconds of trouble in that minute. | Checkpoints cause shorter spells. |
| A node whose leads fled a spell of under 20 s sits out such spells for ten minutes. | Nothing says how long a first spell will last, so that one is still fled at once. Starvation that begins with a lead's arrival is not sat out, as it may be a quota. |
| A rest doubles only if the lead was given up within 12 s of its arrival. | Only then was the lead the likely cause. |
| After starvation the first rest is 3 s. | A follower shows starvation too, so its leader can see when it is over. |
| A saturated holder returns a lead at once, unless its planned node is saturated or has fared clearly worse. | A rest should not be at another node's cost. |
| A throttled node's leads go only where there is room. | In the simulation they piled up, ten on one node. |

## In the simulation

`TestLeadsMoveOnlyWhereThatHelpsARegionAtItsLimit` runs the real code on a model of such machines. Six nodes have four leads each. Each loses 35% of its time for about 10 s of every minute, with stalls, and compacts for 5 s in 30. "Refused" is the model's arithmetic: the calls for which a node had no time. At a load of 1, a machine of speed 1 has none to spare between the spells. Unequal machines have speeds from 0.7 to 1.4. Each cell has two runs of 240 s, with different spells.

| Machines | Load | Handovers before | After | Refused if no lead moves, % | Before | After |
|---|--:|---|---|---|---|---|
| Equal | 0.55 | 116, 141 | 43, 59 | 0.5, 0.5 | 0.4, 0.5 | 0.4, 0.3 |
| | 0.85 | 131, 153 | 43, 32 | 5.4, 6.0 | 4.9, 6.4 | 4.8, 5.8 |
| | 1.05 | 68, 102 | 0, 8 | 12.4, 15.4 | 14.7, 18.9 | 12.4, 15.6 |
| Unequal | 0.55 | 159, 139 | 49, 82 | 1.3, 1.5 | 1.3, 0.5 | 0.9, 0.6 |
| | 0.8 | 172, 155 | 48, 48 | 7.2, 6.8 | 4.5, 4.2 | 4.4, 3.9 |
| | 0.95 | 136, 114 | 32, 30 | 13.1, 13.7 | 10.1, 10.5 | 9.8, 11.7 |

So about a third of the handovers are left, and in an overloaded region of equal machines they no longer add a fifth to the refusals. Two of the twelve runs refused more. The model's saturated nodes have no late turns, which on real ones also keep leads away, so it may overrate the old rules' harm.

With a first rest of 3 s after saturation too, slow machines kept getting their leads back: 5.3% were refused at 0.8 against 4.8, with twice the handovers. Asking a taker for a third of the giver's trouble, not a half, refused 0.1 points more. The other changes were not measured apart.

## A handover that slowed a takeover

When a region was killed on twelve machines, six of its lanes were taken over after 1.0 s, and six after 1.7 to 1.8, two of them by a farther region. We had put an earlier 2.3 s down to the stand-in's queue. But the slow six were exactly the shards whose lead had gone back to its planned node, in a third region, half a second after the kill.

A takeover needs a promise from every live cell. A new leader must assume that its predecessor has just granted a lease, and so promises nothing for a second.

| Option | Verdict |
|---|---|
| Pass the end of each granted lease on to the successor | It would cover any handover, but safety would rest on it. Not built. |
| **Put optional handovers off while a lane's owner is silent** | From 150 ms of silence, for at most 2 s. No promise depends on it. |

In `TestNoLeadGoesBackAmidATakeover` the takeover took 1.9 s, and now takes under 1.4. An election in that second still delays it, as does a leader that is ill.

## On twelve machines

One run before and one after, at the peak, with other changes between them and hosts whose load differed. A killed region was writable after 2.78 s before, and 1.25 s after. Its stand-in still refused requests for 25 s of the later run, in which one of its three nodes lost half of its time to its host. Both runs had only three nodes a region.

## A seed that these rules did not break

One fresh seed of the simulation said that a node's slow disk had held users up for 5.3 s, where 5 are allowed. The lead had left that node after 1.8 s, and no request was refused. But a new member had just begun to copy the shard from it, in chunks of 512 bytes, and a copy keeps a source that still answers. The check counted the time until every replica was ready, and has [since been replaced](../measurements/seeds-of-the-release.md#a-check-that-timed-a-copy).

## Taken up again, after v0.8.0

The work above was left out of v0.8.0, which then [handed 1,032 leads over in 510 s](../measurements/where-the-time-goes.md) on 48 machines. Over that cluster's whole life, 49% of the handovers were for room on a node that was not saturated, 17% on one that was, and 32% went back to the plan.

To judge changes without those machines, one region's recorded steal, idle time, stalls and strain were replayed for 400 s into the simulation, with twelve nodes and 48 shards. The replay cannot show how a machine's load answers a move. Several of those machines lost half of the time that they asked for, for minutes, so some moves are right.

| | Handovers | Most leads on a node | Share of the time that a lead's machine stalled |
|---|--:|--:|--:|
| If no lead moved | 0 | 4 | 2.95% |
| v0.8.0 | 200 | 8 | 1.92% |
| The changes above, [the rule for stalls](leads-avoid-stalls.md), and a taker's cap of 1.5 times its plan, not 2 | 129 | 6 | 2.16% |
| And borrowed leads do not spread | 109 | 6 | 2.27% |

Two leads that escaped to one neighbour had made it pass a lead of its own along the ring, which then had to come back too. That rule is for a node that is away. It now ignores a lead whose planned node is up, and only starved, noisy or resting.

I had expected the earlier work to leave a third of the handovers, as in its own model. Real spells are longer than that model's, and most of what is left is one flight and one return for each.

## A rest that was forgiven for leading badly

`TestLeadThatSlowsWhoeverHasItSeldomMoves` failed in one seed of six, with 27 or 28 handovers in five minutes. A member's rest doubles each time, and began again from 3 s once it had led for 12 s. But while the two others rested, a slow leader led that long for want of a successor, and was then handed the lead straight back. Only the time for which it led well now counts. Twelve seeds have 19 to 21 handovers.
