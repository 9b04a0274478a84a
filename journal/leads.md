# Leads that nobody has settled

Models left these while testing or fixing. None has a script yet. "Seen" means that it happened on real processes, and the rest come from reading. Delete a line once it is tried.

## The core and folders

- Seen once: rueidis's cluster client skipped a number between two confirmed `INCR`s, 6 s after two regions' power cut. A late `UNKNOWN` write would explain it. 414,000 unique pushes did not repeat it.
- Seen once: with the disk of its note frozen, a node outlasted SIGTERM by 20 s.
- After an order that gives up data, an open connection is told at its next read, but not in a write's own reply.
- A node that returns to its first machine, and is killed within 250 ms of learning so, may take itself for a clone.
- The rebuild of a damaged leader from another region has no model, and waits while a third region is down.
- Never reproduced: [a write that survives only on an absent member](bug-outranked-tail.md), and [a peer that has lost its `holders` file](twins.md).
- A founding waits for a region that dies after helping the others to recover. `declare-lost` then does nothing, and the order does not name the region.
- `operator/unwritable_cache_blames_the_last_folder.py` is void, as a node whose note cannot be written no longer catches up.
- A start on an empty folder overwrites the marks, so a snapshot may then pass without a reboot. The note probably prevents that.
- Seen in v0.7.0: just after an order, status offered `declare-lost` of the only region with data. `HS.MOVE` at a gateway was refused twice in 76 SIGTERMs.
- `addProcessors` leaves `GOMAXPROCS` raised, which may add throttling under a quota.
- If `note-stamp` cannot be written on a full disk, the folder may count as moved at each start. A hidden note of v0.7.0 has no stamp, so it may still vouch for snapshots.
- A node of v0.7.0 with 32 shards or more, whose cache is full, steps aside after its upgrade until there is room. A node with no file descriptor to spare takes no writes, as each save opens its note.
- Seen once: seven `MULTI`s or `HS.DO`s were answered late beside bulk pipelines, on a crowded host.
- Not tried: slewed or stopped clocks, shards of several GB, handovers that load causes, and clones whose note and data were imaged at different moments.

## Regions and upgrades

- `homestead nodes drain` exits if its node is silent for 3 s. The drain goes on.
- In format 5, idle gateways may refuse bursts. A node that goes back to v0.6.0 and quickly forward again may count as moved.
- Seen: `TestRegionCatchesUpOverSlowLinksWithoutWaste` takes 15.5 to 18 s by its seed, and allows 17.5, so any change may fail it.
- Seen: after a backup of format 7 is restored into format 6, nodes of v0.7.0 say that the `ONCE` id of a repeated `HS.SCAN` was used with other commands.

## Backups and imports

- A paused run of a whole restore can still send an `HS.MOVE`, which has no deadline, and so change a later pin.
- `import --homes` skips rows that match no partition, and does not say so. A slot that moves during the copy, and again during the comparison, may be missed by both.
- A restored copy that leaves out a standby node may dial the real one for its status.
- `ReachesAllShards` tries again without a pause, so a brief cut may make an import leave out all `ONCE` ids, with only a warning.
- A resumed import knows no replica that its source had lost before. One without the `admin` right, into one shard and through its leader, dies with that node.
- Seen: steps of clocks amid faults left holes of 4 to 11 s in the moments that a backup can restore.
- A send and an erasure are ordered by two homes' clocks, so a skew can misjudge which came first.
- Not tried: managed Redis, proxies that balance over several servers, and Valkey's atomic migration of slots.

## Clients, feeds and sends

- The cure for an idle asyncio client's repeats rests on a delay of 0.1 s. A loop that was slowed by 0.3 s a turn repeated nothing, in one run.
- The test of planned steps has never passed whole with `-every-step`. redis-py resends a bulk load one write at a time, which outlasts the test's two minutes. With a longer wait, 14 of 16 steps passed. Then one task of node-redis's cluster client had no write confirmed for two minutes, while that client was told that earlier requests for a moved slot were still waiting.
- Seen: under redis-py's bulk loads a stop took 105 s, probably as its connections were never all between two pipelines.
- Seen: with no fault, 4 of 642,124 requests were refused as redirected behind later ones. One client's request may be taken for another's equal one.
- Seen three times: after a region dies, an idle gateway's first write to a shard ends in `UNKNOWN`, even 5 s later.
- A gateway that cannot reach one node may stay slow, though ready. A load balancer that sends ioredis to another region should lose its `WATCH` unnoticed.
- Seen: `TestLibrariesWorkUnchanged` fails in redis-py's `Lock` if its host stops for 2 s.
- Seen: redis-py's plain `dbsize()` on a cluster client gave 10 of 33.
- Seen: a rueidis connection that is given back without `UNWATCH` gets `CROSSSLOT` for other users.
- Seen: a change of peer authority gives gateways' clients `UNKNOWN`, if both authorities have one name and no key id.
- The nodes' exchange of `WATCH`es has a script in the simulation, but is not in its random seeds.
- Clients' forwarded writes of 4 to 256 KiB are repeated on a full link without backing off.
- Writes that match no feed are never held, so they can still push a feed's backlog out of the log.
- `math.randomseed` gives other numbers than Valkey's. `HS.ERASE` may take a name of 3 MiB.
- Stored progress is merged, so two replicas that step in for a feed together, each ahead in a lane, may still stop each other for some seconds. A feed's repair that is stuck may hold writes for long.
- Two edits by hand of one of `init`'s files share a tag, so half a copy of one over the other passes.
- Not tried: `nodes replace` during a feed's backlog.
- `XREAD BLOCK` with `+` on an empty stream may give only the last of several new entries, as it would if it had come after them.
