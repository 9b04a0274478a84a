# A busy receiver delays only itself

## The problem

Buyers sent one seller 12,000 checkout scripts a second, of which it could run about 4,000. After 15 s, 120,000 were waiting, and sends to another seller of its shard took 15 s. Three things met:

- A courier held 8 MiB for each shard of receivers. Past that it left all of that shard's sends in the store, until it had delivered and settled what it had.
- Each scan then read the shard's whole outbox, from its first slot.
- Nothing slowed the buyers.

## The design

| Option | Verdict |
|---|---|
| An index of the outbox by receiver | Scans would be cheap, but every send would cost another record on twelve replicas, in a new format. Not built. |
| A limit for each receiver that closes its shard's route | [Rejected before](../bugs/replication/stuck-receiver.md): it closes four times as often. |
| **A receiver that has 2 MiB gets a line of its own** | It opens, closes and is scanned just as a shard's is. A receiver that keeps failing now gets one too, in place of its own special case. |

A scan used to wait until all was settled, 2 s after its delivery, or it would have found the same sends again. With a quarter of the room that would have cost the seller most of its throughput. A scan now passes over the sends that the courier still holds, and begins once half of a line has been delivered. A delivered send counts for its 100 bytes of bookkeeping, and no longer keeps its command in memory.

A scan stops once its lines are full, and the next goes on from the following slot. My first thought was a cursor within a slot. But a slot's sends are sorted by their numbers, and each sender has its own, so a new one can land behind the cursor and its successor ahead of it. The receiver would then take the first for a repeat. A slot is therefore always read from its start. Status needs a count of what is left, so a scan goes all the way round every 2 s, and for at most a tenth of the time.

## Refusing new sends

Only the courier knows of a backlog, and the sender's home may be in any region.

| Option | Verdict |
|---|---|
| Each home counts its sends against their settlements | It would need an event for each settlement, and a scan at each new leader. |
| Refuse while the oldest send is 10 s old | The oldest stays old until nearly all have gone, so buyers would be shut out for as long as the backlog lasts. |
| **The courier names receivers in the log, each second, that also need 10 s more** | Nothing is stored, and a name lapses after 3 s. It needs format 8. |

The refusal is the sequencer's, so it leaves no `ONCE` outcome, and the same request can be sent again. A delivery is never refused, as its script has no client to tell.

## Measurements

In the simulation, with 32 KiB of room, a bystander's sends each arrive within a second beside a backlog of over a thousand, and every confirmed send is paid for and runs once.

On real nodes, with the load above, on four cores of a host so crowded that half of the checkouts were refused for want of processors. One run each:

| | Most sends waiting | Longest wait of another seller's, in that shard; in another |
|---|--:|--:|
| v0.8.0 | 74,000 | 31.5 s; 2.1 s |
| Now | 82,000 | 1.1 s; 1.2 s |

## What is left

- With many shards each has little of one receiver's load, so up to 2 MiB and 1,024 sends can wait in each before any is refused.
- Over four receivers of one shard that each hold just under their share still close its line. It is now scanned again when half empty.
