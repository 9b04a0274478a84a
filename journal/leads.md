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

- Seen once: under large values, 1% loss and overload, a returning region [twice sealed its lane for a planned takeover that it did not finish](reviews/review-of-the-speed-work-and-new-features.md). The lane had no owner for 5 and 7 s.
- `homestead nodes drain` exits if its node is silent for 3 s. The drain goes on.
- Seen: `TestRegionCatchesUpOverSlowLinksWithoutWaste` takes 15.5 to 18 s by its seed, and allows 17.5, so any change may fail it.
- Seen: `TestRegionsCellsTakeTurnsToCopy` fails in 9 of 57 seeds, as two cells copy over one link at once. Its own seed passes, but any change in the size of messages may fail it.
- A new node among nodes in format 6 [still finishes that upgrade unasked](decisions/a-floor-for-formats.md), if a new gateway or an empty node joins too, or v0.8.0 is put back on its folder.

## Backups and imports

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

- The cure for an idle asyncio client's repeats rests on a delay of 0.1 s. A loop that was slowed by 0.3 s a turn repeated nothing, in one run.
- The test of planned steps has not passed whole with `-every-step`. On four saturated cores it passed 15 of 16 steps, and then a node that was added again got no lead for two minutes, probably as it was starved of processors.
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
- Seen: after cluster ports were turned on, an asyncio client that was not restarted kept a usual port as a primary, and counted keys twice.
- Seen: over six clean stops, ioredis's cluster client got 1,357 `TRYAGAIN`s for blocking pops, and each stop took 12 s where 2 is usual.
- Seen: Lua's `string.format` differs from Valkey's for infinities, huge numbers and `-0.0`.
- `XREAD BLOCK` with `+` on an empty stream may give only the last of several new entries, as it would if it had come after them.
- An unknown library that routes each step of a transaction anew, and takes a new map after a `WATCH` that was passed on, would run unguarded. We know none.
- After an `info` among a nameless connection's first four requests, as typed into redis-cli, that connection's `HS.DO` is refused as ioredis's.
- A gap that comes while a Go consumer's `OnGap` runs is ended by the same `StartOver`, unreported.
- After a long stall, a request on a connection that was accepted meanwhile counts as new, and may be answered late.
- A former leader cannot repeat its forwarded calls, so a handover while their link is stuck fails them.
- go-redis 9.24 reloads its map on an `SMIGRATED` push, and resends nothing. That may be the safe way to have it follow leads on its defaults.

## The simulation

- Seen: seed 161 of `TestSeeds` at cccc459f, and 710031 at dd1f7b74, answered a write after 1.82 to 1.83 s amid many faults. Later timing hides both, and neither was traced.
- Seen: seed 177 of the splits stalled at d23c832f. That and the six stalled seeds of bc403bae are untraced.
- Seen: `TestLeadThatSlowsWhoeverHasItSeldomMoves` fails in one other seed of six.
- A runner that wins an election and gives way before it serves counts as no handover. If it did, `TestADeadNodesLeadsSpreadOverItsRegion` would count 4 or 5 against its limit of 3.
- Pub/sub, fields' expiry and the audit trail are not in `homestead verify`, and the last two are not in the simulation.

## Speed

- A sync of the log takes 1.4 to 2 ms where the emulated disk asks for 0.6. That disk sleeps and then copies into memory. Two thirds of a sync's bytes are not awaited, and the third member's batch could leave after the sync has begun.
- A traveller's batch gets a round of its own, which doubles a European node's syncs. Shards on different reactors still send a frame each.
- Go's scheduler takes 3 to 5% of the CPU. The suspects are `pace.Breathe`, the gauge of stalls and `diskem.block`.
- Frames between regions cross twice while a link is lossy: 3 to 4% of the shop's CPU, and half its bytes. `UDP_GRO` has run only on loopback.
- A write's own path, from the socket to the log's entry, has had no work. Its header is looked up twice.
- Merges read one block of 4 KiB a system call. Collecting decodes dead orders whole. A checkpoint walks a memtable twice. A follower's orders and `ONCE` ids could go from its backlog straight to their files.
- Far regions' leaders cache every new order, though few are read there.
- Passing a request on costs 1.4 to 1.6 times the direct run. Twice Valkey's rate without pipelines is below an echo server's floor over loopback.
- In a flood, reads share a line of tasks with writers' connections. A region that is far behind is never sent a copy in place of its missed entries.
- The generator is 11% cheaper, where a third was wanted. On `trips.json` at 400,000 it sends over 10 ms late. `bench` preloads large carts into history, so runs under 20 s overstate applying.

## Splits and pub/sub

- Seen on a very crowded host, and not traced: 131,280 unknown outcomes in one recorded run across two splits, 40 s of refusals after another's second split, and `UNKNOWN` for a small `PUBLISH` behind four of 8 MB.
- Seen: a gateway of v0.8.0 that starts after a split says that the cluster has not been founded.
- With about 1,000 stalled subscribers at once, a burst of 32 KiB can still close a healthy one.
