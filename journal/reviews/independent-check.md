# A second checker that shares no code

## Problem

The store, the log, the transport, the node's threads, admission and the Redis front were rewritten together. [`verify`](../decisions/history-checking.md) and the simulation share their checkers, and `verify`'s clients keep to short pipelines on small journals. So they could all miss the same fault.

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

A read may run at once while calls on other slots are waiting. If it was a [dear one](../decisions/dear-calls.md), its reply went straight to the socket, to save a copy. That takes a reply of over 512 KiB from the shard's leader, behind a request that is still under way, and no fault. `baff5b2` mends it. `verify` passed on a build with the bug, since none of its pipelines has such a read.

No other rule was broken. The lesson is to mix sizes within one pipeline: a shortcut for large replies has to be tried with small requests ahead of it.

## The final runs

On `3b42407`, six clusters each had 200 s of faults, half of them with 1% packet loss and slow hardware. In 6.6 million requests and 269 faults, no rule about safety was broken.

One refusal took 1,831 ms, and on an earlier build three in one pipeline took 1,968 ms. Both times they were sent within a second of starting all twelve nodes after a power-off, on a busy host. The recorder had not stalled, so they stand. The cause is not known.

## What it does not cover

- `fsync`: a power-off on one host keeps the page cache.
- Damaged or full disks, wrong clocks, changes of nodes, upgrades, TLS and RESP3.
- Lists, sets, sorted sets, `WATCH`, and requests that span partitions.
- Data of any size, and anything that takes over four minutes, such as the expiry of `ONCE` ids.

## A third checker, for format 4

Actors, plain reads, early shipping, patches and bulk admission came together, so another recorder and checker were written from the manual, by the same method. They add sorted sets, sets, lists, `WATCH`, `MGET` across partitions, and non-idempotent batches of up to 4,000 writes. Nodes had 16, 48 or 256 MiB of `memory`; those with 48 also had 1% packet loss and slow hardware. An episode is one of 26 scripts of faults. Each of 27 falsified records was caught.

| Build | Clusters | Requests | Episodes | Safety violations | Lone requests over 1.8 s |
|---|--:|--:|--:|--:|--:|
| `b1dd4de` | 3 | 2.1 million | 35 | 0, after the correction below | 7, up to 2,364 ms, on an overloaded host |
| `cc0f833`, `f4622fe` | 3 | 3.2 million | 63 | 0 | 0 |
| `c617fa0` | 3 | 4.9 million | 78 | 0 | 1, of 1,830 ms |
| `da8e118` | 3 | 4.6 million | 73 | 0 | 0 |

The refusal of 1,830 ms was sent 1.5 s after all twelve nodes started from a power-off, much as above. Its cause is still unknown. Under packet loss, one wiped region took about 50 s to copy, at 0.6 MB/s, and several of its copies lost their source and began again.

**The checker was wrong once.** A strong read came 5 ms after another client's confirmed write to other keys of the partition, and the session's next read, in another region, lacked that write. The strong read's reply was true both before and after it, so the session had seen nothing of it. The checker now credits such a session only with the write that gave it its reply. The same record was judged again, and a second reader agreed.

In three clusters the digests differed when first compared, and agreed 2 s later. Applied positions were not recorded, but [it happens whenever keys expire](../bugs/storage/digests-differed.md). The runs on `b1dd4de` did not find the bug that `9e089ac` mends, so agreeing digests say little about rare timings of checkpoints. The gaps listed above remain, apart from the commands named here, and pipelined requests were not timed.
