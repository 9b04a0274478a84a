# A node's threads

**Replaced** by [a reactor for each core](reactors.md), which keeps the actors and drops the shifts.

**Decision.** One goroutine, a reactor, serves a node's peers, clients, timers and syncs. Its turn runs only the shards that have work, and hands any that do not fit a short shift to other goroutines, without waiting for them: see [Actors](#actors). The sections before that led to a turn that forked and joined.

## The problem

At `30c2e6e` every peer's connection had a goroutine, and whichever one a frame woke took the host's turn. At 330,000 operations a second on twelve nodes, Go's scheduler was 22% of the CPU, peers' sockets 15% and the log's thread 9%. A node switched context 8,700 times a second. A thread that did only the same I/O, from its own timer, cost a fifth as much.

The other end was wrong too. One goroutine ordered and applied all of a node's writes, so six nodes on 32 cores lost their p99 at 350,000 writes a second with 11 cores in use. And each turn walked over every cell: 126 replicas a node took 11.4 cores where 6 took 7.0.

## How the reactor sleeps

These were weighed by reading the runtime, and only the last was built.

| Way | Against it |
|---|---|
| Block in `epoll_wait`, as an ordinary system call | That wakes the runtime's monitor thread, which polls every 20 µs until it has backed off. It also takes the processor from a goroutine that has not been rescheduled for 10 ms, and starts polling again. |
| Block there without telling the scheduler | The goroutine holds a processor while it sleeps, with that one's timers, and every collection has to interrupt it. |
| **Put the epoll set in the runtime's poller** | Two more system calls for each wake-up: 1% of a node's CPU. |

The same monitor thread was a fifth of an idle node's CPU, because repeats over UDP and reading TCP's counters were ordinary system calls. They are raw now.

TLS needed no thread. A handshake runs on a goroutine, and `crypto/tls` then keeps a partial record across a temporary error, so the reactor can read it.

The reactor alone gained nothing. With peers on it (`67c42f0`), the reference did 43,500 operations a core-second, against about 45,000 before: it still woke for every frame, and the log's thread still woke two others. What paid was having fewer things to wake for, which the reactor made cheap to arrange: [wider rounds](batching.md), syncs that end on the reactor, clients in its spare time, and far regions fed with their beacons.

## Naps, which lost

The plan was that a busy node would ignore its sockets, and read them all each millisecond. For peers that was wrong before it was tried. A write makes six hops, and once rounds fall on a grid they come in one burst, followed by 9 ms of quiet. Naps would have added up to 6 ms to a write, and woken the node more often.

For clients it was built (`1a4a898`, removed by `365084d`), along with asking for huge pages under the heap. Each row is three runs of 7 s, in turn, of `bench --rate 400000 --users 100000` on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Its host was busy during the last run of the last three rows. Syncs still went through a worker goroutine, and no run met the 80 ms.

| | Server cores | Read p50, ms | Write p99, ms | Context switches a second |
|---|---|--:|---|--:|
| Neither | 10.5, 9.3, 9.4 | 1.4 | 94, 82, 83 | 74,000 |
| Huge pages | 9.6, 9.2, 9.0 | 1.4 | 96, 82, 95 | 73,000 |
| Clients read every 2 ms | 8.7, 8.8, 8.7 | 2.4 | 84, 84, 83 | 63,000 |
| Both | 8.5, 8.6, 8.5 | 2.4 | 96, 83, 118 | 63,000 |
| Both, and `GOGC=200` | 8.1, 8.5, 7.9 | 2.4 | 96, 99, 369 | 63,000 |
| Both, and `GOMAXPROCS=1` | 7.2, 6.9, 6.8 | 2.3 | 97, 89, 90 | 46,000 |

- **Naps save 7%**, where we had guessed 20, and add a millisecond to every read. They would also hold a client that waits for each reply to 500 requests a second, so a node would have to find out by trial which kind of client it had.
- **Huge pages save 3%.** Clearing them was 8% of a growing node's CPU, in pieces long enough to show in the p99.
- **The collector is not the cost.** Two thirds more memory bought 4%.
- **One processor saved 19%**, but a checkpoint then holds the reactor up for 10 ms at a time. We took it as the price of waking other threads, and removed the causes. With syncs ending on the reactor, one pair of runs on a busy host showed no gain from it, and a write p99 of 186 ms against 79.

## Every core

- **One turn that forks** (`2028105`). A shard has an inbox and a spool, and touches nothing else while it runs. The host joins their output, so there is still one log, one sync and one frame for each peer. Ticks stay serial, since that is when cells ask for turns at what they share.
- **A loop for each core**, with its own log and sockets. It was measured without building it into one process, as four nodes of two threads on each machine. At a light load it pays for every round, sync and frame four times.

Six virtual machines of eight AMD EPYC cores formed two regions 30 ms apart, with TLS, fsync and 24 shards. Two more offered 800,000 top-ups a second for 8 s, and the table has those that were not refused. These are floods, not passing rates, and one run each, of `233d81a`.

| Design | Cores | Writes a second |
|---|--:|--:|
| One goroutine for all shards | 8 | 253,000 |
| Forking | 4 | 438,000 |
| Forking | 8 | 470,000 |
| Four nodes on each machine | 8 | 745,000, of the 792,000 offered |

**Forking nearly doubles a node's writes, but eight cores do 1.07 times what four do, where the aim was 1.7.** Separate loops win at the top. We kept the fork because a node of the reference deployment applies 3,600 writes a second, where only sharing counts, and because an operator can have the other by running more nodes.

A profile on eight cores shows the limit. In 5 s the reactor spent 1.3 s on sockets, TLS and joining, and 1.8 s on shards, while helpers did 4.5 s of theirs. The rest went on clients, and on waiting at the join for the slowest shard or a helper that was slow to wake. Nothing is read or sent during a fork, and no shard runs between forks. Leaving clients to other goroutines while the reactor is that busy changed a flood on one noisy host by +11, -7 and +28%. The next step is to drop the join: let the reactor go on with its sockets while shards run, and wait for them all only at a tick.

Two mistakes held the first runs at 192,000 writes of the usual mix a second. Mending both gave 265,000, with the node's cores still mostly idle; the machines' network tunnels were by then waiting on their windows.

- Helpers joined for each third of a core of work done. But a saturated reactor gets little done, so it never called for more than two.
- A pass read 256 KiB from each peer, to keep passes short. Once they took milliseconds anyway, that capped the link.

With the data in a file system in memory, floods of that mix also caused 8 and 24 elections, which none did on the disks. We did not find out why.

## Actors

### What a write waited for

The stages that `bench` now prints, for v0.4.0 with those added. Means in ms.

| | One host, 400,000 | Twelve machines of four cores, 825,000 |
|---|--:|--:|
| The home's beat | 2.2 | 16.0 |
| A commit, at home or at the partner | 2.7 to 3.2 | 11.6 and 13.2 |
| Of which a sync, as the node sees it | 1.2 | 2.2 |
| Out, back and applying | 1.2 | 8.9 |
| The reactor's busy share | 49 to 54% | 83% |

I expected Go's scheduler or collector behind the long stretches. In a trace of one machine they cost the reactor under 1% of its time. It was simply short of a processor: shards took 46% of each second and clients 31%, while helpers did under 2%. The fork's threshold counted only the shards' work, and so hardly ever called for help.

### The design

- **The host never waits for a shard.** It briefs one, offers the run to its driver, and joins the output whenever that comes back. Mail gathers on the host's side, so an actor needs no lock. Ticks are mail too.
- **What needs all cells is rare**: status, trimming the log, a new plan, a leap of the clock. I began to turn each into messages, and then saw that one rule covers them: while such work waits, no shard leaves, so the reactor runs them itself for a moment. Nothing stalls, and none of that code changed.
- **A leap** must not begin a new era while a shard is away, or that shard's old leases would pass for new. So the era waits, and a run checks the clock before it starts.
- **Followers apply last.** Each append carries a commit, and a follower applied that before its host began the sync that the leader was waiting for. Applying is now a run of its own, which mail cuts short, but not twice in a row.
- **One number decides what leaves**: a shift of up to 0.5 ms a pass, which shrinks while the reactor is over half busy. A run's cost is predicted from the last few of its kind, and one that costs less than two wake-ups always stays. The clients' tasks go by the same shift.

A leader still applies a far region's batch in the order of its log, ahead of any commit behind it. To put that off, it would have to hold back the commit that it tells followers, since a former leader must not confirm a write before the present one can read it. That was not built.

### Measurements

Twelve machines of four cores, at 825,000 for 15 s, one run each, in turn.

| | Reactor busy | Its pass, p99 | Write p50 / p99 | Commit, mean | Cores |
|---|--:|--:|---|--:|--:|
| The join (`ca16a52`) | 76% | 4.7 | 91 / 196 | 9.9 | 14.5 |
| Actors (`aa31b34`) | 58% | 2.1 | 88 / 178 | 8.7 | 15.9 |
| With early shipping and new beats | 56% | 1.9 | 80 / 159 | 8.8 | 15.2 |
| That, aiming at 25% busy | 51% | 2.0 | 84 / 154 | 9.4 | 16.1 |

**The reactor is no longer the queue, and the run still fails.** A read there takes 8 ms at the median, and a commit 7 ms more than its sync, with passes of 0.2 ms. Each is one round trip inside a region, so what is left seems to be those machines' network, which runs in software on the same cores. I did not probe that by itself. Aiming lower bought nothing, as sockets and small runs alone keep the reactor half busy. `sale.json` at 275,000 for 20 s had no refusal and no election, and a write p99 of 357 ms; patches and the new admission share in that.

On one host at 400,000, actors alone took a commit from 3.2 to 2.9 and 3.1 ms, at the same CPU (two pairs of runs, on a busy host). There the sync is the larger part.

Six machines of eight cores, in two regions 30 ms apart with 12 shards, were offered 900,000 changes to carts a second. One run each:

| | Cores a node may use | Answered a second | Reactor busy | Cores that a node used |
|---|--:|--:|--:|--:|
| The join (`ca16a52`) | 8 | 314,000 | 86% | 2.5 |
| Actors, and all else since | 4 | 405,000 | 54% | 2.9 |
| The same | 8 | About as many as with 4, in the one region that was seen before the run was cut short | | |

**So eight cores still do not do 1.7 times what four do.** With four, a node left a core idle, and commits took 12 ms, so this set-up was limited by something other than processors: the network, or admission's windows, which shrink as answers slow. It needs machines with a real network to tell.

### What the simulation found

- A node that is starved, and takes 600 ms over each turn, could no longer be elected: a run that left cost it a second turn. A turn that comes a heartbeat late now keeps its shards.
- New timing exposed an older fault. On links of 20 kB/s, the members' probes for a better leader filled the link by themselves, and the lead went round for ever: 6 of 48 seeds of two scripts before this change, and 15 of 80 after it. Probing a silent region's nodes in turn left 7 of 80. My first guess, more patience before such a handover, made one of the two worse. Beacons that are sent blindly to three nodes, and relayed too, are probably the rest.

## An idle node

Twelve idle nodes used 0.41 cores on a busy host, and switched context 550 times a second each. Every Pebble has a ticker of 100 ms for compactions, each with its own phase. Without those they used 0.33, and 0.28 once the look at open files came every 250 ms rather than 50.

Dropping the tickers was wrong: Pebble relies on them, and a manual compaction in the store's model test waited for ever. They now all fire in the same instant. That leaves 290 to 410 switches a second. The host was by then too crowded to tell the CPU: 0.36 to 0.44 cores in five runs, against 0.40 and 0.47 without either change. The aim of 0.3 is not shown.

## Many replicas

A turn now runs only the shards that were stirred, and a replica that follows, or leads and is idle, ticks every 50 ms rather than 10. That does not make replicas free. At 110,000 operations a second, a cell of 126 seldom has two writes in a round, so nearly every write pays for its own Raft entry, acknowledgement and letter: allocations went from 150 a write to 680. Only sharing Raft entries between cells would change that. One run each took 7.3 cores with 126 replicas and 3.0 with 6, where `30c2e6e` took 12.1 and 6.1. The aim was 15% more.

## Far regions

A region that no write waits for was sent a batch every 20 ms, and each cost its three replicas a Raft entry. It now gets one with each beacon, which is all that its freshness can use, or when 64 KiB have gathered.

The short interval had been hiding two jobs. It confirmed writes through the next region while the partner was failing, so that one is now asked as soon as an acknowledgement is 30 ms late. And it let small writes get past a large one on the partner's slow link: without it a neighbour waited 228 ms, against the script's 200. So behind a large entry, every region is sent entries at once.

## The emulated network

`dev` counts in every benchmark, so emulation must be cheap. A relay process would have added two hops to each frame, and delaying in the sender would lose the frames of one that dies. So the sender stamps a frame, and the receiver holds it. While it holds any, their socket is muted and read only when one falls due, so a frame wakes its receiver once, as on a real network.

## Where it stands

`bench --users 100000 --warmup 3s --seconds 6`, in turn with `30c2e6e`, on a 32-vCPU host whose other work kept its load at 20 to 50. This includes all other changes up to `3ac2c07`. Most runs of both missed the 80 ms, and a crowded host makes either look cheaper, as its batches grow.

| Operations a second | For each core-second, `30c2e6e` | Now | Write p99, ms, `30c2e6e` | Now |
|--:|---|---|---|---|
| 110,000 | 18,400, 18,700, 18,000 | 26,500, 34,600, 36,600 | 91, 75, 73 | 143, 78, 75 |
| 400,000 | 52,300, 62,200, 43,000 | 71,300, 72,700, 72,500 | 106, 124, 80 | 96, 187, 217 |
| 1,100,000 | 102,300, 119,600, 112,300 | 101,200, 128,000, 101,600 | 106, 122, 196 | 89, 204, 82 |

At 400,000, context switches fell from about 108,000 a second to 43,000. At 1,100,000 nothing was gained, since a node that busy seldom slept before either. There clients take 28% of the CPU, checkpoints 16%, applying 12%, the rest of the shards' work 13%, peers' sockets 8%, and the scheduler 5%.

Those shares are from `perf`. Go's own profiler samples on the kernel's tick, which keeps step with the generator's millisecond: from one run to the next it gave clients anything from 15 to 50%.
