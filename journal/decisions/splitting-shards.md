# Splitting shards

## The problem

A cluster kept the shards that it was founded with. Past one node for every two shards, more nodes did not help, and the only way on was an import into a new cluster. That stops the writes, and loses tokens, `ONCE` ids and pins.

## The design

Of n shards, shard s gives the upper half of its slots to shard s+n. No number or first slot changes, so logs, marks, tokens and feeds' cursors stay as they are, and a shard's store keeps its bounds.

The *mover* runs where one fixed lane of the parent is owned. Each of its steps is a write to a record in a lane's own partition, so every kind of copy and recovery carries the state with no new code.

| Step | Stored in | What makes a repeat harmless |
|---|---|---|
| Start the child empty | The parent, afterwards | It is never done again once that is stored |
| Copy a snapshot, and then entries | The child, with the effects | Each names the serial number [and the author](../bugs/replication/a-former-movers-step-skipped-slots.md) of the one that it follows, so up to 32 can be under way |
| Close the range | Each of the parent's lanes | It only rises |
| Name the end of the copy, as a handoff is named | Each of the child's lanes | It changes no data. The child then stores that it is done. |
| Open, once every region has every close, or else 1.24 s after the last | The child | The serial number |
| Release the child's changes to feeds | The child, once they have the parent's | The serial number |
| Delete the old copy | The parent | Deletions |

## The model

`lab/model/splitting` has thirteen rules. Without any one of eleven it loses a write or repeats one. Without the wait it serves an old read, and without the link a replica applies a write before the copy. The small budgets take 3.0 million states. One budget with every fault at once had not ended at 13 GB, so `-large` has a handoff, a takeover, a lost region and old disks, in 6.1 million when it was first run. It lets only an operator's order take final entries, and leaves merges, feeds and backups to tests.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What moves? | Half of each shard | Two new shards for each old one would make closing and deleting a matter of whole cells, but copy twice as much. Splitting a cell in place forks four lanes and four Raft groups. |
| Where is the number of shards? | In the directory, as the number of cells in a record | In the cluster's file it would need copying to every host, and would change the handshake, the folders' identity and the backups' keys |
| How does a process get larger tables? | It restarts in place, as for a new region | Spare room in every process costs every cluster open stores and a slower `ShardOf` |
| How do reads stop? | The view has the end of the served slots, and is void once that changes | A mark in each slot's data is a second lookup in every read |
| Sessions | A call is tied to the shard whose positions it carries, and the wait makes older tokens moot | Translating positions needs a table for ever. Without the tie, a map that changes in mid-call gives `BADTOKEN`. |
| Requests during the switch | Refused | Holding them would hide most of the 1.5 s, but fills the windows that the parent's other half needs, and a session's call would have to be opened again |
| Who deletes the old copy? | The mover's lane | Each lane deleting its own must give up headers in two steps, with a handoff for every user |
| Where does a backup keep the dates? | In each end of a log | The first design had two objects of their own for each split. No other object named them, so the loss of one would have passed for a backup without that split. |
| How many shards copy at once? | Those with fewer than four unfilled ones before them, by the map that every process has | A limit for each node lets a large cluster copy everything at once. A chain, in which each waits for one other, stalls behind any that is stuck. |
| A lead moves during the copy | The former leader finishes its snapshot, and the next mover waits while steps are being taken | Going on from another node's snapshot needs the copy to go by ranges of slots, and history comes in the order of its files |
| A connection's branches | One for each of the finest ranges that the process has room for | By shard, a connection would forget what it had seen as its slot moved. Inheriting the parent's would end every new session once the parent alone had lost data. |
| Two orders at once | A split claims its number among the orders about regions | That also lets `HS.FEED` find out that it has missed some shards |

**Merges** assume that only a partition's own lane writes it, and the mover's lane breaks that twice. Forbidding merges meanwhile could leave a cell with no way to catch up. Instead a partition counts as the mover lane's while either copy of the child is unfilled, and once both copies of the parent have its lane's close. Each side can tell that from its own records and the other's positions.

**Backups** take a range from the child if that was open at the moment, and otherwise from the parent. Every end of a shard's log has the dates, so a log that has passed a close names the shard that the moment needs too. A child can be read only once it has the whole snapshot, as a snapshot's pieces mix partitions and a backup's log must not. If the backup began only at the opening, the moments until its first copy would be lost. So the mover waits for it.

**Erasures** in the child never reach the parent's files. So the parent voids the replies of the `ONCE` ids that it gave away, which it cannot delete, and then purges as after an erasure. A receiver lists its senders by their founding shards, and its erasure purges every shard that came from those. Listing the present shard would go wrong whenever a split copied an outbox after the delivery. The child also purges once, for senders that were not listed because they shared the receiver's shard.

A child's lanes begin at low epochs and positions. So `HS.HOME` counts each split as a move in the epoch, and the date of a `WATCH` names the split.

## What went wrong

- The first rule for merges forgot a copy that has a lane's close but not the handoff into that lane. Both sides would have dropped the partition. Working through the cases found it.
- The test of merges found that pages whose key had been deleted first were dropped, so that replicas' digests differed.
- The simulated operator followed the status's advice, and ran `start-empty` on new shards. That dates a loss of data, which gives feeds a gap and refuses older tokens. A shard that is not open no longer gives that advice.
- The purge was first ordered by a tombstone that was put and deleted in one entry. `operator/shards_double.py` then found erased users' `ONCE` replies in the parents' files. Only a tombstone that a checkpoint saves makes a purge due.
- The audit of key counts failed once, between two lanes' closes. Nobody can be told the count then, so it now passes over that state.

## What went wrong as it was brought up to format 8

- **Sends were lost,** in 2 of 121 seeds with a market. The lanes close one after another. After the first close, a courier's scans left the moving slots out, but it still heard of new sends from them, and the receiver then passed over the earlier ones. The first design had that flaw only if a scan happened to fall there. Starting a new courier at the close, for the sake of its list of fences, made it common. A courier now has one range for both. Without that, `TestNoSendOvertakesOneWhoseSlotIsClosing` loses 440 of one user's 518 sends.
- A parent that was started empty could be backed up before it knew of its child again, and that backup would have lacked half of the users with no error. This was only argued. Its stream now waits for the child's answer. The first try held up its own mover too, so a parent with two children never finished.
- A message of proxied reads in format 7 kept the target of the last one that its memory had held. Amid an upgrade, two seeds without any split thus read from another shard, and panicked.
- One script counted on the generations that `start-empty` had in the first design. Generations now follow the date instead, so it runs only with one.

## What a second reading found

Reading found all of these. Fault runs had passed with them.

| Fault | Fix |
|---|---|
| Only the child told a backup of its opening. If the child's follower had stalled, `--at end` took the range from the parent, after its deletion: half of the users were missing, with no error. After two splits, an export of one user could miss them in the same way, as it follows only that user's shards. | The parent stores the date with its first deletion, and reports it too. |
| A restore or an export that resumed counted its place in a list of shards, which a split had changed meanwhile. | Both note the length of the list. The export starts again, and the restore refuses. |
| A child that an operator started empty opened at once, and the parent then deleted its whole copy. | The child asks the parent, and is filled again unless that has begun to delete. The parent asks the child before it begins. |
| A parent that was started empty served the range again, to any process with an old map. | A replica also stops at the end that its own process's map gives. |
| `DBSIZE` could be short by half, if the map changed between its choice of shards and its calls. | The calls are tied to their shards. |
| A restore's check that a node is of the same cluster passed if that had fewer splits. | The stray condition is gone. |
| Nodes took the order without room on their disks, and with a gateway of v0.6.0, which would refuse half of the keys for good. | Each node checks before it makes room, and afterwards refuses such gateways. |
| A range was refused for 3.1 s under kills. | See below. |

One of 320 further seeds never finished. The mover's region had been declared lost just as the child was made, and had come back. Another of the child's cells ignored it until the child had started, and the order to start went only to the mover's own region. After 5 s the parent's leaders in the other regions now give it too, each after a strong read has shown that the child has no history.

Killing the mover at each 200 ms of the switch, in the simulation, gave up to 3.12 s. The next mover counted the staleness bound from its own start. Every replica now notes when it applied the last close, which gave 2.22 s. Storing that the lanes are linked saves the next mover two rounds to every region, and gave 1.94 s. The wait itself [went later](#the-second-round).

## Measurements

All nodes ran on three cores of one busy host. `verify` checked every answer, and found nothing lost or wrong.

| Run | Longest that a moving key was refused | From the order to the end |
|---|--:|--:|
| The simulation, with a mover in each of four regions | 1.52 s | |
| `TestShardsDoubleUnderLoad`: four regions at their distances, 3 shards to 6, 200 users | 1.54 s | 13 s |
| The same with 6,000 users, or 30 MB | 1.60 s | 21 s |
| `operator/shards_double.py --control`: three regions with TLS, 3 shards to 6 to 12 | 1.71 s | |
| The same twice, with a node killed every 3 s of each move | 3.13 s and 1.34 s | |

Of the 13 s, 4.5 were the wait for the backup, and 4 the time for which the parent keeps its copy. In the run with 30 MB, keys that did not move went up to 0.7 s without a write, against 0.24 s in the small one. Those runs took one step at a time.

With a window of steps, one shard of values of 5.7 KB was split in four regions at their distances. Its twelve nodes shared 20 cores of a busy host, with folders in memory. Eight clients each made one write at a time, half of them to keys that moved. Each row is one run.

| Shard | Copy | Deleting | Longest wait of a key that moved | Of one that stayed |
|---|--:|--:|--:|--:|
| 430 MB | 6.5 s, or 33 MB/s | 7.7 s | 1.56 s | 174 ms |
| 860 MB | 10.4 s, or 41 MB/s | 11.2 s | 1.55 s | 144 ms |

The rates are of the half that moves. One step for each round trip cannot pass 8.7 MB/s. The aim was 100 MB/s, and no wait over 1.5 s, and both are missed. In the first run the mover spent 3.7 of the 6.5 s in reads, which it makes one at a time and of both halves. A step took about 200 ms, so the window allowed 40 MB/s. The wait is the staleness bound and four round trips. The shop's load was not tried.

A plain read has one more comparison, and a write three. A read with a token that another node answers is a byte longer. That has not been timed.

In format 8, 301 seeds that all split under faults found no loss, no wrong answer and no stall. So did 311 with a market, once the courier was mended. `operator/shards_double.py` passed with 13 kills, and refused no key for over 1.48 s.

## The second round

`BenchmarkSplit` splits one shard of 500 to 600 MB in four regions, on twenty cores of a host at a load of about 100, with folders in memory. Each row is one run, with all the changes above it. The first is from the table before, with larger values.

| | Copy | Longest wait of a key that moved | Of one that stayed |
|---|--:|--:|--:|
| Before | 41 MB/s | 1.55 s | 144 ms |
| The snapshot leaves out the half that stays, and the switch ends on the regions' word | 82 MB/s | 0.84 s | 173 ms |
| A window of 32 steps, in two runs | 71 and 96 MB/s | 0.95 and 0.97 s | 285 and 245 ms |

The copies last three or four seconds, of which the window takes half a second to open. After that the last run went at 115 MB/s, with steps that took 70 to 225 ms on a link of 60, so twelve replicas on one host were the limit. A shard of 2 GB did not fit in memory, and the shop's load was not tried.

**The switch.** Each beacon now says from which slot its sender has applied every lane's close. The earlier worry was a cell's next leader, which may have applied less. But a lane is fresh for that only once it is applied as far as its owner has since said, or as its predecessor knew it to be final. All the closes were final by then, so it applies one before it serves any read. One close would not do: another lane's might come later. If any region is silent, or has just had to elect a leader, the mover waits as before. Timing the closes so that they land together was the other option, and would have saved 90 ms.

**Refusals for 40 s after a split** had been seen once. Every gateway restarted within two seconds of the order, and a stop lets nobody in for as long as any client's pipeline goes on, which may be two minutes. `TestAGatewayServesThroughSplits` has such a client, and found the gateway's port closed after the split had ended. That run's logs were not kept, so this is the likely cause and not a proven one. A gateway now starts with room for two more splits. A third still restarts it, and the same client then kept its port closed again. So a gateway's next run now begins as soon as the last has closed its ports, and serves beside it until the old clients have gone. Its port was closed for 0.15 s, in one run. For that time each has buffers of its own. Room for every possible split was not tried: that is 16,384 shards in each table that a gateway or a connection keeps.

**The old run cannot reach the new shards.** So a client that never waits for a reply, and thus keeps its connection, gets `TRYAGAIN` for their keys until the stop ends, in two minutes at most. One run had 5,110 such refusals in 21,166 writes. That stays. Closing the connection sooner would cut a pipeline, which some libraries then send again whole, and a refusal is the lesser harm. Any client that waits for its replies is closed within seconds. The test now has such a client add to 64 counters through three splits, and checks that each has exactly what was confirmed.

**Clients of nodes connect again once for each split,** as the nodes restart in place. That stays too. It is the stop of a rolling restart, which every client has to outlive anyway, and the alternative is spare stores in every node of every cluster. A script's twelve clients that dial again waited at most 1.53 s for a write, restart and switch included, in two runs from 3 shards to 6.

**The tens of thousands of unknown outcomes** in recorded runs are a few connections. In a run with 82,170, two bulk loaders' pipelines made 63,160, and one of those was on a node that had been killed.

**An export or a single backup** now waits only for the new shards whose slots its parents' logs have closed.

## Copying in parts

The copy of a shard started again if the node that read its snapshot died. The cost had been put at 100 s for 20 GB, which forgot that the child first deletes what it has, at 35,000 keys a second: up to eight minutes more.

| Option | Against it |
|---|---|
| Go on in another node's snapshot | History lies in the order of each replica's own files. |
| Apply only the deletions since the first snapshot, and copy a second over it | It spares the deleting, but not the copying. |
| **A snapshot for each eighth of the slots** | The files of `ONCE` ids are read eight times. |

The child stores how many of its slots are whole. Before each part it gets the entries of those, exactly up to that part's snapshot, so all that it has is as of one cursor. A new mover deletes and repeats one part at most, and the parent's log has to last for only one. The model is unchanged: to a partition in a whole slot, the later parts are the stage in which it follows the entries.

I had expected history's files to be read eight times too. But each checkpoint writes its values by slot, so a sweep that skips 64 KiB without a marked entry reads little more than its part. A part's snapshot first captured every slot's memtable, in 5 ms on the reactor, and now takes 1.5.

## Under the shop's load

The earlier figures were of links without loss. `BenchmarkSplit` now has the shop's links, which lose a packet in 2,000, and its load at 20,000 operations a second on the one shard. These runs had 300 MB, and sixteen cores of a busy host. Each is one run, with the changes above it. The rates count the shop's own 40 MB, and the ramp of the first half second.

| | Copy | Write p99 of keys that stay | Their read p99 | Longest wait of a key that moves |
|---|--:|--:|--:|--:|
| Before the order | | 68 ms | 0.6 to 1.2 ms | |
| One snapshot | 24 MB/s | 76 ms | 3.7 ms | 0.92 s |
| Eight parts | 30 MB/s | 95 and 99 ms | 11 and 13 ms | 0.95 s |
| The lane's window allows for a lost packet, and the mover's narrows once in a round | 35 MB/s | 94 ms | 19 ms | 0.94 s |
| A copy that is under way needs no probe | 54 MB/s | 161 ms | 38 ms | 0.94 s |

One in six steps of 512 KiB loses a packet, and those behind it wait too. The lane's window took that for a queue, and shrank. The mover's was halved by each late step, so one clump closed it. And a probe that lost a packet measured 2 MB/s, which held the copy up for 1.5 s.

**The aims of 100 MB/s and of unchanged p99s are both missed here,** and a shard of 2 GB did not fit twelve times. A profile of the last row has the sixteen cores 70% taken, and each reactor about a third busy. All twelve replicas save the copy at once, and a quarter of the time goes on new pages. So the faster the copy, the longer other users wait on that host. Separate machines were not tried. With 16 MiB in flight, and steps that take 150 to 200 ms on such a link, the window allows 85 to 110 MB/s.

Of 800 fresh seeds with the copy in parts, 150 of them with a market, one failed. It showed [a fault of the router](../bugs/replication/a-held-call-was-overtaken.md), long after its split.

## Seeds that had stalled

- Seed 177 with a market, at d23c832f, still stalls there, and passes with nothing but the fix for [a stand-in that dropped its progress](../bugs/events/a-stand-in-dropped-its-progress.md).
- Six of 16,000 stalled at bc403bae, the tree that first had splits: 5010161, 5010488, 5014451, 5015248, 5015359 and 5017756. They still do there, and none of them draws a split. Two wait for a region's removal, two for a sound copy of damaged data, one for an owner and one for folders. Their causes in that tree were not traced further.

## What is left

- In a shard that has ever lost data, a replica that restarts after the order refuses the moving half until the child has started. It cannot tell [which came first](../bugs/folders/splits-after-a-loss.md#the-second-fix).
- The command asks for room for half of all data, though only a few shards are copied at once.
- Nodes restart to make room, so clients' connections are closed once. A client that never dials again, such as a bare socket in a script, therefore fails.
- The old copy is deleted one step at a time, at 35,000 keys a second.
- If every log is lost after the close, the copy starts again with the range closed.
- `start-empty` in the second before a child starts dates a loss of data, though there was none. Older tokens then get `BADTOKEN` there.
- A gateway of a cluster that has been split three times starts twice, as it has no disk to remember that on.
