# A second checker that shares no code

## Problem

The store, the log, the transport, the node's threads, admission and the Redis front were rewritten together. [`verify`](history-checking.md) and the simulation share their checkers, and `verify`'s clients keep to short pipelines on small journals. So they could all miss the same fault.

## Method

A throwaway recorder and checker were written from the manual alone, with their own RESP parser. They ran against `homestead dev` clusters with a gateway in each region and 16 to 64 MiB of `memory`, so that checkpoints and reads from the disk are frequent.

Each write appends its id to its partition's journal, and changes other keys in the same request. The final journal gives the order. The checker replays it on a model of the commands, and compares the contents of every reply, where `verify` compares positions. Partitions that get emptied can hold no journal, so each has one writer and unique values.

| | Covers |
|---|---|
| Data | Values of 230 bytes to 24 KB that are created, overwritten, copied and deleted; hashes; guarded balances; values of hundreds of kilobytes |
| Clients | Mixed pipelines; batches of thousands, and streams that do not wait for replies; pools; tokens in a new region for each request; strong and bounded reads; `ONCE` ids of any age, sent again anywhere; moves |
| Faults | Kills, power-offs and pauses of nodes and regions; kills and power-offs of everything; empty and old disks; cuts and caps, also with a kill or a wipe; killed and paused gateways |
| The end | Every node reboots. Each region then gives every key, `SCAN` lists a quarter of the partitions, and all twelve replicas' digests must agree. |
| Rules | The five promises, exactly-once, refusals without effect, each connection's order, and an answer in 1.8 s |

What voids a finding was decided first. Nothing voids one about safety. A late answer is void if its own node was killed or paused, or if the recorder's stalls, measured by a sleeping thread, cover the excess. Fourteen falsified copies of a real record were each caught by the rule that they broke.

## What it found

The first three runs had 2.3 million requests and 87 faults. They found one bug, six times: **a large reply overtook earlier ones on its connection**, so that a client took one user's data for another's.

A read may run at once while calls on other slots are waiting. If it was a [dear one](dear-calls.md), its reply went straight to the socket, to save a copy. That takes a reply of over 512 KiB from the shard's leader, behind a request that is still under way, and no fault. `baff5b2` mends it. `verify` passed on a build with the bug, since none of its pipelines has such a read.

No other rule was broken. The lesson is to mix sizes within one pipeline: a shortcut for large replies has to be tried with small requests ahead of it.

## The final runs

On `3b42407`, six clusters each had 200 s of faults, half of them with 1% packet loss and slow hardware. In 6.6 million requests and 269 faults, no rule about safety was broken.

One refusal took 1,831 ms, and on an earlier build three in one pipeline took 1,968 ms. Both times they were sent within a second of starting all twelve nodes after a power-off, on a busy host. The recorder had not stalled, so they stand. The cause is not known.

## What it does not cover

- `fsync`: a power-off on one host keeps the page cache.
- Damaged or full disks, wrong clocks, changes of nodes, upgrades, TLS and RESP3.
- Lists, sets, sorted sets, `WATCH`, and requests that span partitions.
- Data of any size, and anything that takes over four minutes, such as the expiry of `ONCE` ids.
