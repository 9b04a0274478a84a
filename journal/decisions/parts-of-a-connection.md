# The parts of a connection

## The problem

`server.conn` had 270 methods in 40 files, and the simulation runs none of them. Its rules for stock clients were mixed with its waits and its socket, so only timed tests could find their bugs. Pub/sub and the work on overload were both about to add to it.

## The decision

Whatever needs no wait moves into a package that is given the time. The connection keeps its socket, its waits and dispatch. Each move changed no behaviour.

| Package | Has | Its seeded test checks |
|---|---|---|
| `outbound` | The places of replies, what waits for the socket, withheld bytes and pushes | The client gets exactly the replies, in order, with pushes only between them |
| `inbound` | The backlog, when it came and what kind of load it is | It has no seeded test, only the earlier ones, now without a server |
| `txn` | What `MULTI` queued and `WATCH` captured, and what `EXEC` runs | All that was sent runs, under every `WATCH`, or nothing does |
| `closing` | When a stop withholds, holds, puts off and closes | Models of go-redis, ioredis and redis-py repeat no write and lose no `WATCH` |

Routing on the cluster port and the search for a parted `WATCH` have not moved. They wait in the middle of their decisions, so making them pure is a rewrite.

Pushes count toward their limit wherever they wait. A connection that has had any is aborted where another would have its large replies replaced by errors, as RESP2 cannot tell a push from a reply.

[A pipelined read costs what it did](../measurements/one-request-at-a-time.md).

## What the models of clients show

Twelve of `closing`'s rules were each taken out or loosened, and the test caught eight. It misses the close before new input, the limit on putting off, sending withheld bytes while calls run, and putting a repeated request off again. The test has its own small model of the connection, which could drift from the real one.

My first model of redis-py had its pipelines halt for up to 1.45 s. In about one seed of 200, its connections were then never all between pipelines at once, and the stop ran for its whole two minutes. A real node then drops what is left. That has not been tried on real nodes. Those halts now have a test of their own, which later [showed a bug](../bugs/clients/halting-pipelines-outlast-a-stop.md).
