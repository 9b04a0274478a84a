# Leads that nobody has settled

Models left these while testing or fixing. None has a script yet. "Seen" means that it happened on real processes, and the rest come from reading. Delete a line once it is tried.

## The core and folders

- Seen once: rueidis's cluster client skipped a number between two confirmed `INCR`s, 6 s after two regions' power cut. A late `UNKNOWN` write would explain it. 414,000 unique pushes did not repeat it.
- Seen: a node that gets SIGTERM on a full disk can log that it cannot go on safely.
- Seen once: with the disk of its note frozen, a node outlasted SIGTERM by 20 s, and status did not say which disk to replace.
- After an order that gives up data, an open connection is told at its next read, but not in a write's own reply.
- A node that returns to its first machine, and is killed within 250 ms of learning so, may take itself for a clone.
- A note that meets `EDQUOT` is not written in place, and an upgrade with 32 shards or more enlarges it.
- The rebuild of a damaged leader from another region has no model, and waits while a third region is down.
- `HasServed` asks only the leader's machine.
- Never reproduced: [a write that survives only on an absent member](bug-outranked-tail.md), and [a peer that has lost its `holders` file](twins.md).
- Not tried: slewed or stopped clocks, shards of several GB, a zone that is down for over a minute, handovers that load causes or that meet backups, and clones whose note and data were imaged at different moments.

## Regions and upgrades

- Seen: `homestead nodes drain` exits on one `TRYAGAIN` from a paused node.
- Not tried: zones, drains and lossy links between two releases.

## Backups and imports

- Seen four times: a first `backup create` failed against a SeaweedFS that had just started. Twice the reply with `backup.json` broke off, which is not tried again.
- Seen: the restore of one shard failed when the only node that it knew died.
- Seen: with 2% of a bucket's calls failing, status calls a backup failing that is 5 s old.
- Seen: an import from Homestead without `--follow` waits for sends, and then fails, blaming writers.
- Seen once: with an election every 15 s, an idle cluster's logs kept an erased value for over ten minutes.
- Gateways are not ready behind a restore's fence, which may keep it from resuming through a Kubernetes Service.
- After `HS.FENCE OFF`, each large user who was half written needs a restore of their own, and sends may reach receivers who were not restored.
- A follower finds missing objects, but not changed ones.
- Not tried: managed or proxied Redis, Valkey's atomic migration of slots, Sentinel promoting a replica that was cut off, an import amid an upgrade or on full disks, a region that is added during a whole restore, and a restore of format 7 into format 6.

## Clients, feeds and sends

- The cure for an idle asyncio client's repeats rests on a delay of 0.1 s. A loop that was slowed by 0.3 s a turn repeated nothing, in one run.
- Seen twice, on crowded cores: with `-every-step` and all clients, the test of planned steps failed before its first step, as go-redis's bulk load made no progress.
- Seen: `TestLibrariesWorkUnchanged` fails in redis-py's `Lock` if its host stops for 2 s.
- Seen: redis-py's plain `dbsize()` on a cluster client gave 10 of 33.
- Seen: asyncio's first burst after a restart hung twice, perhaps in the library.
- Seen: a rueidis connection that is given back without `UNWATCH` gets `CROSSSLOT` for other users.
- Seen: a user's own `HS.SCAN` under `ONCE` gets `NOPERM` once they gain patterns.
- Seen: a change of peer authority gives gateways' clients `UNKNOWN`, if both authorities have one name and no key id.
- Seen: Lua's `string.format`, `fmod`, `modf` and `for` reject the string `inf`. A malformed value from `HS.LOAD` can give a malformed reply.
- Seen once, in a checked record on a crowded host: a feed gave `GAP` after power cuts, overload and two regions' wipes, though two regions had kept their disks. [Several leaps](bug-leaps-passed-for-another-history.md) may have been the cause. That run also had 27 s of refusals after the power cuts.
- Seen: a job for a waiter with several keys waited 0.9 s behind an earlier waiter, where it had taken 0.14.
- Seen once: a declared gap also skipped changes from after the link had healed. Readers did get `GAP`.
- The nodes' exchange of `WATCH`es has a seeded test, but is not in the simulation. An `EXEC` that is refused after a pause seems to drop its `WATCH` there.
- Clients' forwarded writes of 4 to 256 KiB are repeated on a full link without backing off.
- 512 waiters with 128 keys each on one shard may be refused with no fault.
- A file that is copied in place without truncation keeps its old closing line.
- Not tried: `WATCH` amid cuts within a region, thousands of watchers, and feeds with a bucket for history.
