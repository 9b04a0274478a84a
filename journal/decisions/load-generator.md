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

## 4.4 million a second

**Problem.** Overload is tested at twice a passing rate, so a target of 2,200,000
needs 4,400,000 offered. The generator took 19 cores for that, and fell behind by up
to a second. The guess was system calls again. They were 4 to 16%. A third of the
profile was single loads: of a visit and its account, and of the request that a reply
belongs to. That request was written only a millisecond earlier, probably on another core.

Each row is three runs of 3 to 5 s against an in-memory stub, on an otherwise idle
32-core AMD EPYC virtual machine. The first two rows ran on another such machine.

| Generator | Cores | Late at p99, ms | Read p50, ms |
|---|---|---|---|
| As it was | 18.8–19.5 | 14–977 | 4–757 |
| Visits, accounts and carts prefetched before sending, 32 at a time | 18.6–19.1 | 83–727 | 5–343 |
| Also requests, accounts and carts before checking replies; values in slabs | 15.9–16.7 | 5–433 | 3–20 |
| **And the slabs in huge pages** | 15.4–16.1 | 4.2–5.2 | 2.8–4.1 |
| And each worker locked to a thread, in `nanosleep` | 13.2–13.7 | 3.0–5.9 | 2.4–5.3 |

The last was left out. Its sleep ran to the next whole millisecond, so a worker that
overran a tick skipped one and sent a larger batch, which is what the servers must
not be given. How much of its gain was that, and how much a warm cache, is not known.

Half of a 32-core host is still the generator's at this rate, so such a test belongs
on separate machines. System calls are now a quarter of the profile, and parsing 7%:
every aggregate is walked twice. A worker that polled its own sockets would save a
copy and two goroutines for each, but needs a second path for TLS, and would time
replies late.

## Preloading

**Its speed.** A fixed 48 MiB in flight once cost a cluster its leases, and the 1 MiB
a server that replaced it allows a server about 10,000 users a second, however large
it is. The window now grows by a quarter each round while replies come within 60 ms
of their round trip, and shrinks likewise. Its first floor was 256 KiB. On a swamped
host every reply was late, and the preload took twice as long as before, so the floor
is the old window. On one host, where the servers are short of CPU anyway, 500,000 users
took 3.9 s against 4.4, in one run each. It has not been timed on separate machines.

**Reusing it.** Three designs were weighed, and the last built.

1. Restore every written user after the audit, and leave a marker. A run that is
   interrupted leaves nothing to reuse, and a long run restores nearly everyone.
2. Save the ledger, and go on from it. That must carry writes of unknown outcome
   from one process to the next, and ties each part to its machine.
3. Derive the preload from the seed alone, read each user back, and write again those
   that differ. It keeps no state, and a read touches one copy where a write touches twelve.

Payloads thus no longer differ between runs with one seed. A preload's lost write
could hide behind the same bytes from an earlier run; a measured write could not,
since every cart is reset first and later orders have new names.

**Starting together.** Parts were given a time, which meant guessing how long the
slowest preload would take. They now meet in a hash in the cluster itself, the one
thing that all are known to reach.

## Real orders

Every figure for history had orders that were written once, and the store was tuned to them. `orders.json` changes each twice, lists it in an index, and reads pages.

**When a status changes.** A timer for each order would have put writes on top of the stated rate, and a run of a minute would have ended before its first change. So a change is a kind of write in the mix, and takes the order that has waited longest. The queue starts with every user's latest order, which makes the delay the users over the rate of changes: 15 s here, and twelve minutes for 40 million users at peak. A traveller's orders wait, or the shop's writes would draw the home back and forth.

**Checking it.** An order has one change in flight at a time, so its stages are ordered, and a read is bounded by the last that it is owed and the last that was sent. A change of unknown outcome may land again later, and then ends the lower bound for good. A page is checked twice: its names must be the latest with no owed order left out, and each order is checked as if read alone. The ledger's model, which takes every liberty, raised no false alarm in 600 seeds, and answers one version too old are caught for both.

**The preload** takes old orders through the same three stages, a round apart. That quadruples its writes, but history that was loaded in its final form would hide the very cost that is to be measured.

## Cores and backlog

Sharing cores with the generator cost 15 ms of the write p99, so it now binds itself to the host's last cores and the servers to the rest. On a host that other work has saturated this gains nothing: the generator was 400 ms late.

At first it waited only for the unsaved bytes to stand still for 3 s, since waiting for none takes 45 s. That was wrong. Sampled each second after a preload of 300,000 users, twelve nodes held 3,560 MB unsaved, stood still at 1,480 MB from the 7th second to the 11th, and then wrote up to 105 MB a second until they reached zero in the 44th. A replica saves its remainder 15 to 45 s after its last entry, so two fifths of the preload were saved during the measurement. Watching the disks instead would have failed too: they were idle in the same seconds. It now waits for both. A remainder under 8 MiB a node is let pass, so that small runs start at once: saving it costs about half a core-second in all.

The price is that every memtable starts empty. Their thresholds are drawn at random, so they do not fill together, but a short run meets fewer checkpoints than a long one.

## A cheaper generator

**Problem.** The peak of 3,300,000 operations a second is to run on one 32-core host, so the generator should take under 7 cores, or 2.1 µs an operation. Against the mock in `BenchmarkGenerator` it took 12.6 to 12.9. **That aim was missed.** It is now over a quarter cheaper, which would be about 9 cores at the peak.

**The floor** (estimated). The traffic must not change, so each of 17 workers still writes to about twelve connections in each millisecond, and reads as many. At 8.5 µs for such a pair on loopback that is 0.5 µs an operation. Making, parsing and checking one is about 0.4 µs if nothing waits for memory. So the floor is near 3 cores.

**The profile** had 18% in the scheduler, 9% in the runtime's monitor thread, and 23% in the goroutines that read and wrote sockets.

**Each change by itself,** in nanoseconds of CPU for an operation, with `-parts 9` on three cores of a crowded AMD EPYC virtual machine. The last four builds alternated.

| Change | Runs | Gain of the median |
|---|---|--:|
| As it was | 2,749 | |
| The worker makes its own system calls, and none tells the scheduler | 2,041, 2,072, 2,220 | 25% |
| A cart is parsed in one pass | 1,918, 1,995, 2,135 | 4% |
| No search for an order when every read is owed all of the account's | 2,101, 1,811, 1,900 | 5% |
| Spare operations, and the visits that replies continue, are prefetched | 1,793, 1,771, 1,771 | 7% |

The middle two gains are within the noise of these runs. The profile had put 5 and 4% on the code that they skip.

The first change had been turned down above for two reasons, and both had answers. TLS needs no second path: it runs over a socket whose reads fail as a timeout does, which it survives. And replies are not timed late, since `SO_TIMESTAMPNS` gives the time at which the last byte of a read arrived. Replies that are read together all get the last one's time, which can only lengthen a wait.

**Against a real cluster,** at 1,100,000 with 200,000 users, in alternating runs of 9 s on an otherwise idle host of 32 cores. The nodes were the same code, and were still saving the preload. The hypervisor took 0.3 to 1.3 cores.

| Generator | Its cores | Servers' cores | Write p99, ms | Read p50, ms |
|---|---|---|---|---|
| Before | 5.1, 5.2, 5.3 | 17.3, 17.2, 17.0 | 105, 105, 92 | 1.4, 1.5, 1.6 |
| After | 3.7, 3.8, 3.7 | 17.6, 17.4, 17.5 | 90, 82, 80 | 1.3, 1.3, 1.2 |

The servers do the same work, but their p99s look better. They have one more core, and a wait no longer includes the waking of the generator's reader. So compare builds only under one generator, with `--binary`.

**Whether the better p99s are honest.** A wait still starts at the scheduled time, and now ends at the kernel's date. A build that also recorded the time from that date to the worker's read ran `shop.json` and `tripled.json` at a rate of 6,000, on three crowded cores shared with the nodes. In each full 10 s of load that gap was 0.8 to 0.9 ms at p50 and 3.6 to 11 ms at p99. Every read had a date, and under 2% were raised to the previous flush. So a starved generator's own delay in reading can be of the order of the gain, and the old one counted part of it. The gain belongs to the tool, not to the store. How it divides between the clock and the freed core was not measured.

The kernel dates a read by its last packet in the stream's order. After a loss, that packet may have arrived before the resent one ahead of it. The floor at the previous flush bounds this error to one pass of the worker, as it does a step of the clock. This was reasoned, not reproduced.

**What lost: fewer threads than workers.** Three runs each at 3,300,000 against the mock, on that host.

| Design | Cores | Sent late, ms |
|---|---|---|
| As it was, on 19 threads | 12.6 to 12.9 | 3 to 5 at p99 |
| 17 workers on 10 threads, shared out by Go | 9.5 to 9.6 | 39 to 56 at p99 |
| On 7 threads (`e3b5e69`) | 7.0 | 69 to 104 at p99 |
| Three workers take turns on each of 6 threads (`5cbcc00`) | 6.2 | 600 to 850 at p50, and 2 to 16% were not sent |

The guess was that 1.8 µs on three cores would hold on thirty-two. It did not. Sharing also saves only by stretching the tick, which gives the servers larger batches. Go's sharing is unfair besides, probably because nobody polls for a sleeping worker's timer while every thread is busy. So each worker keeps a thread. That design has not been timed at the peak, where it shares the servers' cores.

**What is left** is mostly waiting for memory. At the peak, the prefetching and the first touch of an operation, a visit or an account were about 30% of a profile taken in the warm-up. An operation and an account each span several cache lines. Halving them, and prefetching a whole batch ahead instead of the current one, are the next things to try.

**Sleeping in the kernel.** A worker used to wait for a timer through Go's poller, and so woke on any thread and core. It now sleeps in `nanosleep` until its next tick, and goes on at once if that has passed, so batches are as large as before. At 1,400,000, in alternating runs of 14 s on a 32-core AMD EPYC virtual machine, with seven workers:

| Generator | Its cores | Sent late at p99, ms |
|---|---|---|
| Go's poller, on eight cores of its own | 5.0, 5.0, 5.1 | 2.1, 2.0, 3.6 |
| Sleeping, on five of its own | 4.4, 4.4, 4.3 | 10.7, 8.3, 36.7 |
| Sleeping, on the nodes' cores | 4.6, 4.6, 4.4 | 5.8, 4.0, 3.7 |

That saves about a tenth. The hope was also to leave the nodes more cores, since a worker is busy for under two thirds of its time. But at 88% busy the workers queue, so each still gets a core. A fifth of what remains is the cost of waking a server's thread from `sendto`, which on these machines is an interrupt through the hypervisor.

## Callers as a fleet

On 48 nodes, generators opened a connection for each slow request until a returning node was full at 11,722, and sent it a region's callers while it was still opening its data. Real applications have bounded pools and a balancer, so those runs measured the generator's manners as well as the store.

The bound of 4,000 for a node is divided among the run's workers by their shares of the load, so generators need not talk to each other. It is a fifth of a node's default limit, and about five times the 750 that travellers' writes need on each of twelve nodes in the burst (estimated). One generator's own limit is usually lower, so runs on one host open as many as before.

Callers return when most of a region's nodes pass, not all, since another fault may keep one node down. A ready node counts as serving, so that releases without `/servingz` can be compared. The wait moves no limit and no waiver, and the writes that time a recovery still go to the returning region at once. The earlier behaviour finds faults in admission that kinder callers would hide, so `--harsh-clients` keeps it.

## Without pipelines

**Problem.** With `--no-pipeline` the generator sent at most about 90,000 operations a second on an idle host. It had one worker for every 200,000 a second, as with pipelines. But here each operation has a `sendto` and a `recvmsg` of its own, and on loopback the first also runs the server's side of TCP. That took 24 µs against the mock, and 29 against nodes, both on a crowded virtual machine. So three workers could send no more than they did.

There is now a worker for every 30,000, which is 17 at 500,000. Two other faults would have shown next. All connections were dialled within the first milliseconds, and a dial that takes 2 s has its server taken for dead. A pool now opens eight at a time at most. And each pool had an equal share of the connections, whatever its load, with a further share whenever a lead moved. A worker's pools now share one number, and take idle connections from each other.

**At 500,000 over 18,000 connections** there are two runs of 6 s, both on 32 cores that other work shared. With 13 workers on a saturated host, 200,000 a second were answered. With 17, on one that was a third busy, all of the schedule was sent and 498,000 were answered. The generator took 8.9 cores and the nodes 13.4. That run did not pass: sends were 45 ms late at p99, requests waited seconds for a connection, and 0.15% were refused. How much of that is the nodes' takes a quiet host to tell. The profile is flat, and two thirds of it is the kernel's. Edge-triggered `epoll` later took polling from 0.17 and 0.12 s of a profile to 0.10 and 0.07, beside 0.59 for sending, on an overloaded host.

**Tokens.** Reads with a token were always pipelined, unless the token came from another region. Those each took a connection, so a region's return opened thousands. Pipelining them all would make the many that need no wait queue behind the few that do. So a read has a connection to itself only while its token is younger than the round trip to where it came from.

## A third cheaper: missed

**Aim.** The generator took 6.4 cores at 2,200,000 a second, and was to cost a third less with the same traffic and checks. **It costs 11% less.** These are nanoseconds of CPU for an operation, from `BenchmarkGenerator` with `-parts 9`, in alternating runs of 6 s on four cores of a crowded AMD EPYC virtual machine.

| Generator | Runs |
|---|---|
| Before | 2,365, 2,247, 2,384 |
| After | 2,082, 2,090, 2,068 |

One build varied from 1,750 to 2,640 within ten minutes, so the changes could not be timed one by one. Their shares of the profile are:

| Change | Before | After |
|---|--:|--:|
| Usual replies are parsed in one pass, also inside `HS.DO` | 6.5% | 3.5% |
| Plain reads are encoded from constants, and an account keeps its tag | 5% | About 2% |
| An order is found by its distance from the latest, not by a search | 1.4% | Under 0.7% |
| Leaders are a list of ranges, not a table of slots | 1.5% | 1.1% |
| Prefetching runs a few operations ahead, not in batches | No clear change | |

**A wrong guess.** A read's request and account were touched a millisecond before its reply, so prefetching them again looked like waste. Without it the generator was no cheaper than at first: 2,416 and 2,099 against 2,390 and 2,338. Even the 7 kB of the table of leaders missed the cache. Next to nothing outlasts a worker's sleep. Binding each worker to a core did not help (2,401 and 2,006, against 2,142 and 1,748 on the same two cores unbound), so the cache is probably lost below the guest.

**What is left.** The kernel takes about 900 ns, mostly for about ten sends a tick and the threads that they wake. Waiting for some twenty lines of memory takes about 500. So a third is out of reach of anything that keeps the batches as they are. Lining workers up with shards would cut the sends by up to a quarter. It was not done, since servers would get larger batches and so look better.
