# Checking every answer at 1.5 million operations a second

**Problem.** A benchmark that does not check answers rewards a store for being
wrong, but recording a history and searching it cannot keep up with this rate. The
generator also shares a host with twelve nodes, so what it burns, they lose.

**Checking.** Two designs were considered; only the second was built.

1. Increment a per-user version in every write, and read it in every read. That
   gives a total order and an exact check, but turns each plain command into a
   transaction, so the benchmark would no longer measure the workload.
2. Make the values identify their writes, and bound each answer by real time
   alone. It cannot order overlapping writes, so it misses some anomalies among
   them, but adds nothing to the wire.

The second catches each of thirteen kinds of lying store in `bench_test.go`. In the
model in `ledger_test.go` it raises no alarm on 600 seeds of a store that takes
every allowed liberty, and notices reads one version too old on all of 30.

**Cost.** The guess was that encoding and checking would dominate. At 220,000
operations a second, nearly half of the profile was the kernel waking and parking
the Go scheduler's spare threads.

| Change | Before | After |
|---|---|---|
| 4 threads instead of 32, at 220,000 a second | 3.1 cores | 1.7 cores |
| `timerfd` instead of `time.Ticker`, at about 20,000 a second | 1.6 to 1.9 ms late at p99 | 1.1 ms |

With both, 1,500,000 a second against an in-memory stub took 5.9 cores and was late
by 1.5 ms at p99. All figures are single runs on a 32-core host that had other work.

What is left is mostly the kernel's. At 220,000 a second against a real cluster,
35% of the profile is one `write` for each connection and millisecond, 23% is the
scheduler, 10% is reading sockets, and 20% is making and checking requests. Fewer,
larger writes would cut that, but would also make the servers look better than they are.

**Checking too much.** A visit without a token was at first held to its earlier reads
on any connection. A region promises that only of writes, and while a cell fails
over, two routers can rightly answer from different regions. Reads are now held to
earlier reads on the same connection, whichever visit made them.

**A wrong assumption.** Overwriting the users was expected to reset a cluster for
the next run. But a run ends with trips under way, and one write does not always
bring a home back. Those users' slow replies then held up their pipelines: home
writes had a p99 of 123 ms on reruns. Now the preload asks where each user is and
moves the strays, and a rerun that moved 965 of them showed 68 ms.
