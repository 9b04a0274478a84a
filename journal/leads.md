# Leads that nobody has settled

Models left these while testing or fixing. None has a script yet. "Seen" means that it happened on real processes, and the rest come from reading. Delete a line once it is tried.

## The core and folders

- Seen in one seed: if every region restarts while all members of two cells are damaged, [the shard may wait for `vouch`](bugs/storage/damaged-cell-froze-for-nothing.md).
- Seen once: with the disk of its note frozen, a node outlasted SIGTERM by 20 s.
- A node that returns to its first machine, and is killed within 250 ms of learning so, may take itself for a clone.
- The rebuild of a damaged leader from another region has no model, and waits while a third region is down.
- Never reproduced: [a write that survives only on an absent member](bugs/replication/outranked-tail.md), and [a peer that has lost its `holders` file](decisions/twins.md).
- A founding waits for a region that dies after helping the others to recover. `declare-lost` then does nothing, and the order does not name the region.
- Seen in v0.7.0: just after an order, status offered `declare-lost` of the only region with data. `HS.MOVE` at a gateway was refused twice in 76 SIGTERMs.
- `addProcessors` leaves `GOMAXPROCS` raised, which may add throttling under a quota.
- Seen once: seven `MULTI`s or `HS.DO`s were answered late beside bulk pipelines, on a crowded host.
- Seen once: when `note-stamp` could not be saved on a full data disk, status also blamed the cache.
- Not tried: shards of several GB, `WATCH` and blocked reads across an order, and clones whose note and data were imaged at different moments.
- Seen once each: Pebble panicked on a failed sync. Passing `EIO` on every node of two regions left them waiting for an operator, though no disk had lost anything.
- A note that v0.7.0 wrote last has no checksum until this release first starts. A `bucket-owner` that is missing, or could not be saved, is taken for that of a folder that has never been copied, and an empty `bucket-claim` for a new folder's.
- Seen: an `EIO` in a checkpoint stopped a node, and was not mended as damage. After `restore-folders`, an erasure's purges took 71 to 221 s on busy cores, and why there are two is not settled.

## Regions and upgrades

- `homestead nodes drain` exits if its node is silent for 3 s. The drain goes on.
- Seen: `TestRegionCatchesUpOverSlowLinksWithoutWaste` takes 15.5 to 18 s by its seed, and allows 17.5, so any change may fail it.
- A new node among nodes in format 6 [still finishes that upgrade unasked](decisions/a-floor-for-formats.md), if a new gateway or an empty node joins too, or v0.8.0 is put back on its folder.

## Backups and imports

- An import's cut-over from a Homestead copies every `ONCE` id with the writes stopped. One from Redis 8 with its bundled modules always compares every key.
- Seen: a key that has expired but has yet to be deleted makes a whole restore refuse a new cluster.
- Chosen restores and exports still hold a user whole in memory. So does any restore, for one huge collection.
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

- Seen twice on busy hosts: in the test of planned steps with `-every-step`, a node that was drained and added again under load got no lead within two minutes. The same steps pass without load.
- The seeded tests of `closing` miss 4 of 12 mutations, and those of `route` 3 of 33. The latter's model was narrowed after failures: one uplink delays all of a client's connections alike, and a lead rests for 6 s.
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
- Seen: Lua's `string.format` differs from Valkey's for infinities, huge numbers and `-0.0`.
- `XREAD BLOCK` with `+` on an empty stream may give only the last of several new entries, as it would if it had come after them.
- An unknown library that routes each step of a transaction anew, and takes a new map after a `WATCH` that was passed on, would run unguarded. We know none.
- After an `info` among a nameless connection's first four requests, as typed into redis-cli, that connection's `HS.DO` is refused as ioredis's.
- A gap that comes while a Go consumer's `OnGap` runs is ended by the same `StartOver`, unreported.
- After a long stall, a request on a connection that was accepted meanwhile counts as new, and may be answered late.
- A former leader cannot repeat its forwarded calls, so a handover while their link is stuck fails them.
- Seen once each at a load of about 250 on 32 cores: `TestEqualDisksFillTogether` had a read time out, and `TestARollingRestartCostsNoErrors` got `UNKNOWN`s. The latter may be [a restarted node that stands still](bugs/load/restarted-node-stands-still.md).

## The simulation

- Seen with another order of a quiet turn's frames, and not traced: `TestOldMachinesStopOnceAnAddedRegionReachesThem` had 8 of 9 stop, and `TestLeadsLeaveTheMachineThatStallsMostAndStayAway` failed.
- `TestADeadNodesLeadsSpreadOverItsRegion` fails in one other seed of eight, as two givers pick one taker in the same heartbeat.
- In undated seeds, the watch on leases does not bring quiescent leaders up to date, and so sees fewer of their leases.
- Seen: seed 161 of `TestSeeds` at cccc459f, and 710031 at dd1f7b74, answered a write after 1.82 to 1.83 s amid many faults. Later timing hides both, and neither was traced.
- Seen: seed 177 of the splits stalled at d23c832f. That and the six stalled seeds of bc403bae are untraced.
- A runner that wins an election and gives way before it serves counts as no handover. If it did, `TestADeadNodesLeadsSpreadOverItsRegion` would count 4 or 5 against its limit of 3.
- Pub/sub, fields' expiry and the audit trail are not in `homestead verify`, and the last two are not in the simulation.

## Speed

- The write p99 of the shop's burst [has risen from 82 ms to about 90](measurements/the-shop-and-its-peers.md), and why is not traced.
- The shop takes 6.3 cores at 200,000 operations a second and 8.6 at 400,000, so about four cores go to rounds, passes and frames at any rate. [Their profile](decisions/patient-messages.md) is flat.
- A sync of the log takes 1.7 ms where the emulated disk asks for 0.6. It still carries far regions' and the third member's bytes, which nobody awaits.
- Frames between regions cross twice on a lossy link: 2 to 2.5% of the CPU, of which missed beats would take half back. `UDP_GRO` has run only on loopback.
- Leaders that need several reactors send a round's frames from each. Short kernel slices for reactors cut commits by a tenth at a light load, and are untried on separate machines.
- [A write's path](measurements/cost-of-a-request.md) takes 9 to 12 µs against a floor of 5, in some 300 small functions. A write of 40 kB is allocated three times on its way.
- Input waits for the beat only on the cluster port and the first reactor. `bench` dates such a write from when it is read, so "the home's beat" is up to a beat too low.
- [Keeping a write](decisions/keeping-a-write.md) costs about 20 µs over twelve copies, against a floor of 9. All twelve compress each JSON order (4.6% at full size) and expand each entry (1.9%). Leaders apply other regions' writes at once (3.6% of the shop).
- Clearing new pages is 5 to 13% of the shop's CPU. Three quarters of [allocated bytes](measurements/a-nodes-memory.md) are received frames and proposals, whose buffers could be reused.
- About 370 of the shop's reads a second go to history files, probably for other regions' new orders. Each holds up 15 to 40 replies behind it.
- A read of one member of a large collection takes 3 to 6 µs, as its misses do not overlap. `HGETALL` of a large hash costs 3 to 4 times Valkey's, and a `SET` of 20 kB 840 µs over six replicas.
- A `GET` over 2,000 connections is a fifth behind Valkey's. Twice Valkey's rate is below an echo server's floor over loopback.
- `orders.json` with twenty times more data than memory has not been run since v0.7.0.
- The generator is 11% cheaper, where a third was wanted. On `trips.json` at 400,000 it sends over 10 ms late. `bench` preloads large carts into history, so runs under 20 s overstate applying.
- An idle node wakes about 170 times a second, so 96 empty ones take 2.9 cores. Idle leads move for stalls alone. No metric counts quiescent replicas.
- 96 nodes with 512 shards are not ready in 90 s on six cores, as no cell quiesces before it is steady.
- A restore of a single shard runs at 53 MB/s, against 144 for six.

## Splits and pub/sub

- Seen: a gateway of v0.8.0 that starts after a split says that the cluster has not been founded.
- A gateway that has seen three splits restarts, with all the others, and may let nobody in for two minutes.
- Seen once on a very crowded host: `UNKNOWN` for a small `PUBLISH` behind four of 8 MB.
- A burst of messages is pushed together only if one channel or pattern matches it.
