# Leads that nobody has settled

Models left these while testing or fixing. None has a script yet. "Seen" means that it happened on real processes, and the rest come from reading. Delete a line once it is tried.

## The core and folders

- Seen in one seed: if every region restarts while all members of two cells are damaged, [the shard may wait for `vouch`](bugs/storage/damaged-cell-froze-for-nothing.md).
- Seen once: with the disk of its note frozen, a node outlasted SIGTERM by 20 s.
- A node that returns to its first machine, and is killed within 250 ms of learning so, may take itself for a clone.
- The rebuild of a damaged leader from another region has no model, and waits while a third region is down.
- Never reproduced: [a write that survives only on an absent member](bugs/replication/outranked-tail.md), and [a peer that has lost its `holders` file](decisions/twins.md).
- Seen in one seed: a recovering cell's lanes fetched one or two at a time, where the link's window allows four.
- A founding waits for a region that dies after helping the others to recover. `declare-lost` then does nothing, and the order does not name the region.
- Seen in v0.7.0: just after an order, status offered `declare-lost` of the only region with data. `HS.MOVE` at a gateway was refused twice in 76 SIGTERMs.
- A region's copy is not dropped once it is whole, so it may [outrun the disk's level](bugs/storage/a-copy-outran-the-disks-level.md) as a member's did.
- `addProcessors` leaves `GOMAXPROCS` raised, which may add throttling under a quota.
- Seen once: seven `MULTI`s or `HS.DO`s were answered late beside bulk pipelines, on a crowded host.
- Seen once: when `note-stamp` could not be saved on a full data disk, status also blamed the cache.
- Not tried: shards of several GB, `WATCH` and blocked reads across an order, and clones whose note and data were imaged at different moments.
- Seen once each: Pebble panicked on a failed sync. Passing `EIO` on every node of two regions left them waiting for an operator, though no disk had lost anything.
- A note that v0.7.0 wrote last has no checksum until this release first starts. A `bucket-owner` that is missing, or could not be saved, is taken for that of a folder that has never been copied, and an empty `bucket-claim` for a new folder's.
- Seen: an `EIO` in a checkpoint stopped a node, and was not mended as damage.

## Regions and upgrades

- `homestead nodes drain` exits if its node is silent for 3 s. The drain goes on.
- `regions remove` of a misspelt name, while a node is down, blames that node. A slow start of `homestead dev` can advise `homestead found`, which it runs itself.
- On Kubernetes, a gateway has no lasting volume for `audit_file`.
- Seen: `TestRegionCatchesUpOverSlowLinksWithoutWaste` takes 15.5 to 18 s by its seed, and allows 17.5, so any change may fail it.
- A new node among nodes in format 6 [still finishes that upgrade unasked](decisions/a-floor-for-formats.md), if a new gateway or an empty node joins too, or v0.8.0 is put back on its folder.

## Backups and imports

- An import's cut-over from a Homestead copies every `ONCE` id with the writes stopped. One from Redis 8 with its bundled modules always compares every key.
- Seen: a key that has expired but has yet to be deleted makes a whole restore refuse a new cluster.
- Chosen restores and exports still hold a user whole in memory. So does a whole restore's command, for a user's huge collections.
- A restored copy that leaves out a standby node may dial the real one for its status.
- Seen once, with stepped clocks: `backup create` named a moment 1 ms before the first that could be restored, so `restore --at` refused it.
- An import without the `admin` right, into one shard and through its leader, dies with that node.
- After an expiry, a key that `--skip` left out may make a clean restart of the source look like a loss.
- Replacing every node drops the log that a stalled `[backup]` has yet to read.
- A cluster that never had a restore, and whose keys, `ONCE` ids and sends are all gone, passes for new. A whole restore from another cluster then [hides that one's erased users](bugs/backups/whole-restore-into-a-used-cluster.md) in its earlier backups, and says so.
- Status does not see old versions in a bucket whose versioning is suspended, and `backup create` does not ask about versioning.
- A claim's late PUT after a reboot may pass for a clone's. A replaced dead node may stay listed, so that its objects are never swept.
- Seen: a backup had a gap of 0.2 s in its moments after most volumes were unmounted, and another after a full restart during an outage of S3.
- Seen once: `homestead_purges_due` was still 1 on two nodes 150 s after an outage of the bucket and a wipe.
- Seen: steps of clocks amid faults left holes of 4 to 11 s in the moments that a backup can restore.
- Not tried: managed Redis, proxies that balance over several servers, and Valkey's atomic migration of slots.

## Clients, feeds and sends

- The seeded model of `route` was narrowed after failures: one uplink delays all of a client's connections alike, and a lead rests for 6 s.
- A new primary's barrier asks every node of the region, once for each shard and connection of a Node.js client.
- When format 7 goes, so can `Layout.Orphaned`, `Kept.Watchers`, `Clients.HasWatchers` and `Exchange.whole`.
- The cure for an idle asyncio client's repeats rests on a delay of 0.1 s. A loop that was slowed by 0.3 s a turn repeated nothing, in one run.
- A sender that halts for 250 ms amid a pipeline during a stop may send the rest again one request at a time. Seen twice: a blocking cluster pipeline with `EVAL` raised `ConnectionError` at a stop, and ran nothing.
- A gateway that cannot reach one node may stay slow, though ready. A load balancer that sends ioredis to another region should lose its `WATCH` unnoticed.
- Seen: `TestLibrariesWorkUnchanged` fails in redis-py's `Lock` if its host stops for 2 s.
- Seen: a change of peer authority gives gateways' clients `UNKNOWN`, if both authorities have one name and no key id.
- The nodes' exchange of `WATCH`es has a script in the simulation, but is not in its random seeds.
- Clients' forwarded writes of 4 to 256 KiB are repeated on a full link without backing off.
- Writes that match no feed are never held, so they can still push a feed's backlog out of the log.
- Stored progress is merged, so two replicas that step in for a feed together, each ahead in a lane, may still stop each other for some seconds.
- Two edits by hand of one of `init`'s files share a tag, so half a copy of one over the other passes.
- Seen: at most stops of its node, transactions of redis-py's asyncio client raised a `RuntimeError` about a lock, or could not connect. A map that is taken during a stop omits that node, so replacing the other two may strand any client.
- Seen: at clean stops, ioredis's automatic pipelines failed ten requests for their "slots allocation group", and two of those had been applied.
- Seen: at clean stops, redis-py's asyncio client twice raised `TypeError`, and once `RedisClusterException`. Its blocking one once could not connect during a rolling restart of two shards.
- One stuck stream ends a replacement's wait for healthy feeds too.
- While a courier's scans fail, `sends_waiting` leaves out the sends that it cannot read.
- With one shard, maps flip between healthy nodes during an election, which may split redis-py's pipelines.
- Seen: over six clean stops, ioredis's cluster client got 1,357 `TRYAGAIN`s for blocking pops, and each stop took 12 s where 2 is usual.
- `XREAD BLOCK` with `+` on an empty stream may give only the last of several new entries, as it would if it had come after them.
- An unknown library that routes each step of a transaction anew, and takes a new map after a `WATCH` that was passed on, would run unguarded. We know none.
- After an `info` among a nameless connection's first four requests, as typed into redis-cli, that connection's `HS.DO` is refused as ioredis's.
- A gap that comes while a Go consumer's `OnGap` runs is ended by the same `StartOver`, unreported.
- After a long stall, a request on a connection that was accepted meanwhile counts as new, and may be answered late.
- A former leader cannot repeat its forwarded calls, so a handover while their link is stuck fails them.
- 1,000 workers that wait on 270 queues cost six nodes [about 1.8 cores](bugs/events/shuffled-queues.md), where Valkey needs 0.18. On two cores they are refused for overload.
- Under a flood, requests that wait at one reactor stay there when their group moves to an idle one. Under the race detector, on four cores, some reads waited over 30 s.
- Seen at a load of 150 to 220 and a low priority: `TestEqualDisksFillTogether` and `TestARollingRestartCostsNoErrors` fail in most runs. Two separate clusters lost leases in the same seconds, so the host had stalled. Whether its disk or its processors did is not known. Both pass on quiet cores. `expectOrders` reports a client's timeout as a lost key.
- Seen: `TestASenderThatReadsNothingMeanwhileIsNeverStuck` outlasts its 30 s under the race detector. `verify` had 18 late answers under it once, at a load of 155.

## The simulation

- Seen with another order of a quiet turn's frames, and not traced: `TestOldMachinesStopOnceAnAddedRegionReachesThem` had 8 of 9 stop, and `TestLeadsLeaveTheMachineThatStallsMostAndStayAway` failed.
- In undated seeds, the watch on leases does not bring quiescent leaders up to date, and so sees fewer of their leases.
- Seen: seed 161 of `TestSeeds` at cccc459f, and 710031 at dd1f7b74, answered a write after 1.82 to 1.83 s amid many faults. Later timing hides both, and neither was traced.
- The six seeds that stalled at bc403bae draw no split. Their causes in that tree are not traced.
- A runner that wins an election and gives way before it serves counts as no handover. If it did, `TestADeadNodesLeadsSpreadOverItsRegion` would count 4 or 5 against its limit of 3.
- The audit trail is in neither `homestead verify` nor the simulation. Pub/sub and fields' expiry have seeded tests of their own, and are not in `TestSeeds`.
- The usual workloads build no backlog of far regions' entries, so they miss bugs in what a leader puts off, even when turns take time.

## Speed

- Scripts of a flood and of a region's return [failed on the final code](measurements/the-peak-under-faults.md#the-scripts), five at a time on one host. They had mostly passed before, and the cause is not traced.
- `load/node_faults.py` [has not passed on this release](measurements/the-peak-under-faults.md#the-scripts), and needs a quiet host and disk.
- Holders on full machines can still [give a node two or three leads at once](reviews/leads-and-the-pace.md#leads-that-come-back-one-at-a-time).
- The shop's slowest writes [wait for cores](decisions/pinning.md) in the kernel, and pinning did not cure that.
- [The shop's account](measurements/the-shops-account.md) rests on one undisturbed profile, and has none of v0.8.0 by the same rules.
- An idle node has 10 MiB more memory than v0.8.0's, which is not traced. With `memory = "256MiB"`, the shop's busiest node peaked at 518 MiB.
- Never timed alone: shards that stay on one reactor, a round's frames before ticks, the tiers' bit in the hash, checkpoints that are due by the log's bytes, a checkpoint's turn and its kept buffers, and an idle node's chores.
- Without pipelines, [a hop costs 1.4 to 1.5 times the direct run](measurements/one-request-at-a-time.md#served-together) at 300,000 a second, and 1.0 to 1.3 times at half of that. Frames from several reactors are the suspect.
- 10,000 TLS connections take over 4 s to open under load. A `GET` of 20 kB costs four to eight times as much when it is passed on.
- Rounds cost under two cores at any rate. The runtime's monitor and idle threads make a third of the context switches, for about 3% of the CPU.
- At 3,300,000 the generator keeps 12 of 32 cores, and the nodes fill the other 20.
- Clearing new pages is 4 to 6% of the shop's CPU, and up to three times that where a virtual machine's host has to provide them. Most are the tables', the log's and history files'.
- A shard's structures and buffers have left the processor's cache at each wake-up, so copies run at 6 GB/s. [Loading them ahead](decisions/recycled-buffers.md#what-failed) cost more than it saved.
- A connection whose link has been lossy [stays paced](bugs/load/connections-stayed-paced.md) after it returns to CUBIC.
- [`orders.json`](measurements/orders-beside-kvrocks.md) misses its write p99 by up to 5 ms, seemingly once collections and merges share the disk. It has not been run without the page cache since v0.7.0, nor Kvrocks at a rate that it passes.
- A call that leaves the loop scans Pebble even for members that are cached, which doubles `HGETALL` of a large hash.
- Frames between regions cross twice on a lossy link: 2 to 2.5% of the CPU, of which missed beats would take half back. `UDP_GRO` has run only on loopback.
- Leaders that need several reactors send a round's frames from each.
- [A write's path](measurements/cost-of-a-request.md) takes 9 to 12 µs against a floor of 5, in some 300 small functions.
- Input waits for the beat only on the cluster port and the first reactor. `bench` dates such a write from when it is read, so "the home's beat" is up to a beat too low.
- [Keeping a write](decisions/keeping-a-write.md) costs about 20 µs over twelve copies, against a floor of 9. All twelve compress each JSON order (4.6% at full size) and expand each entry (1.9%). Leaders apply other regions' writes at once (3.6% of the shop).
- A read of one member of a large collection takes 3 to 6 µs, as its misses do not overlap. `HGETALL` of a large hash costs 3 to 4 times Valkey's, and a `SET` of 20 kB 840 µs over six replicas.
- The generator is 11% cheaper, where a third was wanted. On `trips.json` at 400,000 it sends over 10 ms late. `bench` preloads large carts into history, so runs under 20 s overstate applying.
- An idle node's threads [wake about 480 times a second](decisions/quiescence.md). No metric counts quiescent replicas.
- A founding of 96 nodes is followed by 56 moves of replicas, which take 15 s.
- 96 nodes with 512 shards idle on 3.3 cores, and take 80 to 140 core-seconds to found. Starved of processors, they took 61 s to be ready and 31 s to take a region over, which is not traced.

## Splits and pub/sub

- Seen once on a very crowded host: `UNKNOWN` for a small `PUBLISH` behind four of 8 MB. Four more tries gave none.
- Events are not compressed in the log, as effects are. A `PUBLISH` of 64 kB takes about 5 ms of CPU over twelve replicas.
- `INFO` shows `cluster_format:7` in a gateway's first moments, so an import that starts just then takes fields' expiry for unsupported.
- The model of a split has one step under way for each mover, and so [missed a loss](bugs/replication/a-former-movers-step-skipped-slots.md). No test has a mover give up steps that arrive later.
- A split deletes the old copy one step at a time, at 35,000 keys a second.
