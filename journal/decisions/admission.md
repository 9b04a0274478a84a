# Admission: one window at the socket

## Problem

Offered twice its peak, v0.3.0 kept 8 to 24% of its writes and held about a hundred elections in ten seconds. Seven places could refuse a call, and all of them came after it had been copied, routed and queued. Retrying held calls took a fifth of the loop, so the work of refusing was itself the overload.

## The trials

These are commit daf4451: the write-heavy mix with 20,000 users, twelve nodes on four cores, 100,000 writes a second offered for 10 s where the peak was about 50,000. Ranges cover three to six runs.

| Trial | Writes, thousands a second | Elections | `UNKNOWN` |
|---|--:|--:|--:|
| v0.2.0 | 8–20 | 10–32 | 136,000–234,000 |
| v0.3.0 | 4–12 | 94–127 | 195,000–259,000 |
| Every queue waits only 20 ms | 28–35 | 16–52 | 1,000–6,000 |
| One window at the socket | 36–46 | 1–4 | 11–290 |
| That, with heartbeats outside the loop and no handover under load | 43–51 | 0 | 0 |

That window let in what had been answered in the last 140 ms, plus 256. It left three things open: it doubled a bulk load's time, one dead lane could fill it, and its 140 ms fitted one map.

## How large the window is

| Option | Against it |
|---|---|
| A fixed span | Below the real round trip the window shrinks to its slack, and stays there. The round trip doubles when a partner dies. |
| The map's longest round trip | 220 ms of queue on a 60 ms link, for everyone beside a bulk load. |
| The least recent latency, as in BBR | Creeps up under lasting overload, and a write that changes nothing is answered at once. |
| **Each answer says what round trip it had to make** | One more field in a result. |

Only the last was built. Its tests run it against a model of a queue and a delay.

**Stuck calls.** The socket does not know a call's lane, and a gateway cannot. But a call that later ones have overtaken is not in the common queue, whatever holds it. Our first thought was TCP's forward acknowledgement: count only from the newest call that was answered. One instant answer would then empty the window. So an answer unseats at most three, and unseated calls earn nothing. By that arithmetic up to three quarters of the calls may be stuck, and up to a quarter instant.

**One for each shard.** With one for the process, an overloaded shard behind a gateway would look stuck, and get no protection.

## Who is slowed and who is refused

A bulk load must be slowed, as nobody checks its replies until the end. Live traffic must be refused, or its backlog outlasts the overload. We first meant to tell them apart by "few and deep" connections, but our own open-loop generator has one to eight for each node. And once the socket's buffers are full, the two look exactly alike.

They differ before that. So a connection that falls behind reads ahead, only to learn when its input arrived. A batch arrives at once and stops. A pipe fills 32,768 requests within 500 ms. Live traffic does neither. What this gets wrong: a producer that is faster than the cluster but slower than 65,000 requests a second is refused, and live traffic above that rate on one connection is slowed.

The same backlog covers a shortage of processors, where local reads never reach a window.

## Bulk loads

Seconds, through one node of a development cluster. Single runs on a shared host.

| | v0.3.0 | First window | Kept |
|---|--:|--:|--:|
| A batch of 2,000 | 0.08 | 0.08 | 0.08 |
| A batch of 10,000 | 0.11 | 0.25 | 0.17 |
| One pipe of a million | 5.67 | 6.77 | 4.09 |
| Four pipes of 250,000 | 4.65 | 6.21 | 5.11 |
| 32 batches of 5,000 | 0.93, with 1,696 refused | 1.19 | 0.98 |
| 200,000 for the farthest region | 2.61 | 3.96 | 1.75 |

The first had a slack of 512 for bulk, and the old limit of 16,384 calls on a connection, which capped a pipe at that many for each round trip. Simply widening it made neighbours wait 149 ms in the model, because slack and earnings add up. So the slack is there only while the oldest call is on time. A large batch from idle still takes one more round trip than it did.

## Storms of handshakes

6,000 TLS clients with a timeout of 500 ms never all got into a one-core node, though patient ones took a few seconds. Go ran all the handshakes at once, so each ended after its client had left. They now take turns, newest first, and a waiting one checks that its client is still there. All were in after 3.7 s, against 2.6 s for patient clients.
