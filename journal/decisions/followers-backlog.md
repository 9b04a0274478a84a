# A follower's backlog

## Problem

In a profile of `shop.json` at 400,000 operations a second, applying was 20% of the nodes' CPU, and nearly a third of their reactors' time. Two thirds of it is for followers, whose data nobody reads. At [full size](../measurements/where-the-time-goes.md) the nodes that refused requests were those with a full reactor.

## The design

A follower checks an entry's effects, and copies their records to a list. A worker sorts 8 MiB of those by slot, and applies them in steps of 256.

- **The store hides it.** A transaction, a snapshot, a checkpoint or a new leader first takes over the worker's steps. So no caller had to change, and the replica has applied the entry as far as Raft, the lanes and feeds know. No write is merged away.
- **Headers do not wait.** The check of each entry's order reads them, and they seldom change.
- **It is bounded by what it will come to,** since a patch of 40 bytes may make 8 KiB dirty. Beyond 16 MiB the reactor applies twice what it adds. A new leader so has at most some 20 ms of work, by the costs below.
- **A checkpoint waits for a run or two of the worker,** so that what is left for the reactor is short.
- **Workers have a third of the processors to themselves.** At first they shared checkpoints' turns, but a checkpoint keeps its turn while it rests for the disk.

| Rejected, without being built | Why |
|---|---|
| Move a follower's whole turn to another thread | Its cell would need a lock, and a trial cost 4 to 7% more CPU. |
| Keep the backlog until the checkpoint, and apply and save each slot in one visit | A new leader would have five times as much to do, and orders and `ONCE` ids a second way into their files. |
| Point into the log's buffers, and copy nothing | A compressed entry has none that lasts, and the copy is a sixth of what is left on the reactor. |
| One member builds files for all three | [It was measured](saving.md#who-saves) at under 5% of a node, and nothing in these profiles changes that. |

## What it gained

The host was a crowded virtual machine with AMD EPYC cores, where two runs of one build differ by more than these changes. So both ways ran in the same run: every node deferred two of the four shards that it followed, and applied the other two at once, under different names in the profile. These are microseconds of CPU for a write in one copy, from one run each, on 20 cores with emulated disks.

| | At once | Deferred: reactor; worker | Less CPU | Less on the reactor |
|---|--:|--:|--:|--:|
| `shop.json` at 400,000 for 24 s | 0.95 | 0.18; 0.56 | 22% | 81% |
| `tripled.json` at 600,000 for 16 s | 0.83 | 0.14; 0.52 | 22% | 84% |

The shop's run left no report, so its figures assume that it took all the writes of its schedule. For eight followers, the shop's row is 1.7 µs of a write's CPU, and 6 µs of its time on reactors.

**We had expected to halve the work, and did not.** Sorting spares the waits for slots and indexes, but each record must still be read, patched, hashed and copied, and the backlog adds a copy. Where entries are large anyway there is nothing to gain. In two runs that were overloaded, deferring took 7% more and 13% less. In `BenchmarkSaving`, whose caches stay warmer than a node's, it takes 0.66 to 0.76 µs against 0.59 to 0.77.

It costs up to 16 MiB for each followed shard, which counts as unsaved writes. A patch that does not fit is found up to 4 s later on a follower.

A new leader and a restart are no slower. This is `node-kill.json` at 600,000 with 200,000 users, one run each of the same commit. The whole cluster's CPU shows no gain there. An earlier run with the backlog had 0.54 s and 5.3 s.

| | Writable after the kill | All ready after the restart | Cores | Memory in all |
|---|--:|--:|--:|--:|
| At once | 0.51 s | 3.4 s | 7.0 | 10,400 MiB |
| Deferred | 0.52 s | 3.4 s | 7.0 | 10,669 MiB |

**The first version let a reader see a transaction in part.** A worker could apply its records between their being queued and the reactor's applying its header. `TestReadersSnapshotsAndUpkeepRunTogether` found that at once. The race detector then found a hint in the slot that only one goroutine had used before.

## Smaller changes

| Change | Gain by itself | Cost |
|---|---|---|
| **A goroutine touches the tables' next 4 MiB.** A huge page's first use took 53 µs here, but 4.6 ms if the host had yet to provide it. | Storing records fell from 7.4% of the shop's CPU to 1.0%, and reactors lost those stalls. | The same CPU, now beside them: 3 to 6% while memory grows on such a host. Up to 6 MiB. |
| Pages' sizes in one array, a plain store to the index, and loading spans in place of lines | In `BenchmarkSaving`, 17% of a backlog and 2% of a leader's applying | |
| Old records are loaded six writes ahead, and not all at once. In a test in C, the processor dropped some loads once a few hundred lines were asked for. | Alternating in one overloaded run, 4 to 30% of applying a batch. Nothing in the benchmark. | |
| A key's names in the two tiers differ in one bit of the hash | Not timed. In a short shop, half of the writes to existing keys had loaded the wrong record ahead, and half of those then waited 0.25 to 1 µs. Those were carts that had lately left history. | |
| Seven tables without compression after one that hardly shrank | Snappy was 7% of the shop's checkpoints, and 4% in a later run | Those seven may have been compressible. |
| A checkpoint is due by the log's bytes, and its records may take three times as much | Not timed. It matters where small patches dirty many different values, as with millions of users. | More of a replica's share of memory is dirty. A restart may replay up to the full 30 MB. |

These gained nothing, and were never committed:

| Trial | Result |
|---|---|
| Load a read's record a few lookups ahead | 1.44 s against 1.26, alternating in one run |
| Real loads of records' first lines, in place of hints | Within 12% either way, for reads and for applying |
| Load a write's new block whenever its size changes | 7 to 12% worse |
| S2's decoder for entries | 1.52 s against 1.56 |
| Match an order at every second byte | 3 to 20% quicker in two noisy pairs, for 1% more bytes. The time goes to branches. |

## What separates us from the floor

In that run of the shop, over all twelve copies:

| µs a write | Before | Now | Floor |
|---|--:|--:|--:|
| Applying, without the first use of memory | about 15 | 9.7 | 4 |
| Checkpoints | 9.2 | 10 | 5 |

The first column is of another run, in which the host was busier, so **checkpoints are unchanged as far as we can tell, and both floors are missed.** A quarter of a checkpoint is the kernel's writing of emulated files. Tables are a sixth, and so is letting go of the memtable. The rest is spread thin.

No merge is due in runs this short. At full size they were 5% of the CPU, and a fifth of that was one system call for each 4 KiB that they read. A collection spends two fifths of its time decoding orders, of which most are dead, when their keys would do.
