# Three faults in batches of passed-on reads

All were found by reading [the batches](../../decisions/every-way-in.md), before any release. The figures are from six nodes and a gateway on three cores of a busy host.

## A connection could read backward

A read that is too long to pass on, or that another call hinders, was looked up in this node after the leader had answered the rest. If this node had taken the lead meanwhile, that read showed a new value, and the next one the old leader's. Such a read is now a call, which voids the later replies of its slot. `TestAReadThatStaysHereIsFollowedByNoOlderReply` showed it with a fake backend. It was not seen on real processes.

## One pipeline held up a whole gateway

The leader answers a message where it reads the sender's link. Only the replies' size was bounded, so 512 reads that search long and say little ran in one go. With 32 connections that each sent 400 `LPOS` or `HSCAN`, a neighbour's reads through the same gateway waited 506 and 579 ms, against 9 and 20 in v0.6.0. A message now gets 500 µs, and the rest become calls: 27 and 19 ms.

My first guess was that the leader's own clients would stall. Their worst `PING` was 8 ms. Fewer steps for each read would still have allowed 512 times that many.

## Waiting connections held a megabyte each

A batch of 512 keeps its requests, sessions and messages for as long as any of them waits, and the budget counts none of it. 4,000 connections that each sent 400 `HS.DO` and a `BLPOP` took a gateway to 3,717 MiB. Long batches now have their own pool, and at most 256 are in use. Others take 32 requests, as does a connection's first. The same run reaches 770 MiB.

Charging the budget instead would have let blocked connections exhaust it. With 64 long batches the run reached 638 MiB, but 200 connections with pipelines of 128 made 0.99 million reads a second. With 256 they made 1.16 and 1.69, and without a bound 1.40 to 1.57.

| 6,000 connections send 400 `GET`s at once, and read nothing | v0.6.0 | Unbounded | 64 | 256 |
|---|--:|--:|--:|--:|
| Gateway's peak with values of 10 bytes, MiB | 1,354 | 386, 502 | 870, 922 | 789 |
| With 1,000 bytes | 1,561 | 1,662 | 1,475 | Not run |

So the bound makes a flood of small reads dearer, probably as more of them become calls. It stays below v0.6.0.
