# The parts of a connection

## The problem

`server.conn` had 270 methods in 40 files, and the simulation runs none of them. Its rules for stock clients were mixed with its waits and its socket, so only timed tests could find their bugs. Pub/sub and the work on overload were both about to add to it.

## The decision

Whatever needs no wait moves into a package that is given the time. The connection keeps its socket, its waits and dispatch. Each move changed no behaviour.

| Package | Has | Its seeded test checks |
|---|---|---|
| `outbound` | The places of replies, what waits for the socket, withheld bytes and pushes | The client gets exactly the replies, in order, with pushes only between them |
| `inbound` | The backlog, when it came and what kind of load it is | It has no seeded test, only the earlier ones, now without a server |
| `txn` | What `MULTI` queued and `WATCH` captured, what `EXEC` runs, and the guard of a `WATCH` | All that was sent runs, under every `WATCH`, or nothing does |
| `route` | Redirects, kept slots, and the waits and drains around a turn | Models of ioredis, go-redis, rueidis and redis-py keep their order, and lose no `WATCH` |
| `closing` | When a stop withholds, holds, puts off and closes | Models of go-redis, ioredis and redis-py repeat no write and lose no `WATCH` |

Routing and the guard of a `WATCH` wait in the middle of their decisions. Turning them into state machines would have been a rewrite of the code with the most subtle history. So they moved as they were, and wait only through a `Host`. The server's host suspends a task, and the test's yields a coroutine on simulated time. The one question that every plain read asks is given the time and the traits, and so makes no call to the host.

Pushes count toward their limit wherever they wait. A connection that has had any is aborted where another would have its large replies replaced by errors, as RESP2 cannot tell a push from a reply.

[A pipelined read costs what it did](../measurements/one-request-at-a-time.md).

## What the models of clients show

Twelve of `closing`'s rules were each taken out or loosened, and the test caught eight. The other four needed callers that random mixes never made. Each now fails `TestAStopEndsSoonAndHarmsNoCallerThatIsHardToCatch` within nine seeds.

| Rule | The caller that needs it |
|---|---|
| Closing before new input | One that begins a transaction as soon as its last has ended |
| The limit on putting off | A load, beside a transaction that keeps the stop waiting for 20 rounds |
| Sending withheld bytes while calls run | One whose pipeline ends in a blocking pop |
| Putting a repeated request off again | Sixteen loads that halt: their stop takes 20 s without it, and under 6.4 with it |

The test has its own small model of the connection, which could drift from the real one.

My first model of redis-py had its pipelines halt for up to 1.45 s. In about one seed of 200, its connections were then never all between pipelines at once, and the stop ran for its whole two minutes. A real node then drops what is left. That has not been tried on real nodes. Those halts now have a test of their own, which later [showed a bug](../bugs/clients/halting-pipelines-outlast-a-stop.md).

## The seeded test of routes

It runs four nodes' real directories, routes, guards and ledgers. The store, a connection's loop and the clients are models. Leads move, links slow down and break, and nodes pause, crash and are cut off. A seed takes about 40 ms.

Within its first few hundred seeds it found [unawaited writes that changed places](../bugs/clients/leads-that-move-twice.md), [five ways to lose a `WATCH`](../bugs/clients/watches-that-seeds-unguarded.md), and [a bug in the new referrals](watches-in-their-cell.md#what-failed). Thirty-two scripts on real nodes had passed over that last one.

Thirty-three rules were then each taken out, and the default 100 seeds caught 30. Random faults alone caught about half. The rest needed tests that aim their faults, as at a redirect that is on its way. Each rule was tried against the tests as they stood then, and not again at the end.

The last three now have such tests too, in `waits_test.go`, which each catch theirs in the first seed.

| Rule | What the seeds had lacked |
|---|---|
| The deadline on waits for other nodes | A bound on a request's time |
| Waiting only for what was queued at first | A client that keeps a backlog at the old primary |
| Reading input behind an open `WATCH` at once | A break within a short wait |

The test has no gateway, no stop and no restart of a whole region, and runs only in format 8.
