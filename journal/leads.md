# Leads that nobody has settled

Models left these while testing or fixing. None has a script yet. "Seen" means that it happened on real processes, and the rest come from reading. Delete a line once it is tried.

## The core and folders

- Seen once: rueidis's cluster client skipped a number between two confirmed `INCR`s, 6 s after two regions' power cut. A late `UNKNOWN` write would explain it. 414,000 unique pushes did not repeat it.
- Seen: after a cut of 200 s, a node adopts two neighbours' date that is 6 s ahead. No key expired early, but lossy links might reverse that race.
- Seen: a node that gets SIGTERM on a full disk can log that it cannot go on safely.
- Seen: after a power cut with one region dead, status offers `vouch` and no `declare-lost`.
- Seen: while the history bucket merely fails, clients are told that data is damaged.
- A gateway's open connection may read older values after `declare-lost`.
- In format 5, an order that gives up data sets no date, so older tokens may pass.
- Clones of whole machines still delete the original's history objects. An order about a single region spares none.
- A move now waits for a staying member whose disk is full or hung, though moving is a remedy for that.
- Not tried: slewed or stopped clocks, failing writes as the only fault, several reactors with faults, shards of several GB, a zone that is down for over a minute.

## Regions and upgrades

- One of 1,000 fresh seeds that change regions made no progress (9100152, at d733b12f). Its trace shows [the damaged leader of stale members](bug-damaged-leader-of-stale-members.md).
- If a region's nodes go back after `finish-upgrade` has said only that its order is stored, the format may rise later and stop them.
- Seen: a drained node that is stopped holds up `finish-upgrade` and `regions add` for a minute.
- After a removed node's name is reused on another host, status dials the old address.
- A removed region's users may have their history in the bucket everywhere.
- In format 5, idle gateways may refuse bursts, and a node that goes back and forward quickly may count as moved.
- Not tried: the manual's loop of evictions on Kubernetes.

## Backups and imports

- Pruning can delete the moment that a long restore is reading.
- `SCAN`, `DBSIZE` and feeds show the steps of a fenced restore. Seen: status is healthy while a dead restore's fence stands.
- Seen: with 2% of a bucket's calls failing, status calls a backup failing that is 5 s old.
- If the step that fences a large user is refused as late, or its reply is lost, `unlessErased` may take the retry for a success, and the user is restored unfenced.
- A proxy's bare 404 may count as a missing object.
- A follower finds missing objects, but not changed ones.
- A gap that follows an order sends no tombstones for the erasures in it.
- Not tried: Sentinel, a source with TLS, managed or proxied Redis, Valkey's atomic migration of slots, an import amid an upgrade or on full disks.

## Clients, feeds and sends

- Seen: a change of peer authority gives gateways' clients `UNKNOWN`, if both authorities have one name and no key id.
- Seen: a script's own error that begins with `UNKNOWN` makes the Go client retry.
- A restarted `Consume` makes its group anew, with no `ErrGap`, after its feed was dropped and created again.
- The cure for an idle asyncio client rests on a delay of 0.1 s, so a slower client may still repeat writes.
- Seen: at clean stops, asyncio's, node-redis's and rueidis's cluster clients get some errors, though two nodes are up.
- 512 waiters with 128 keys each on one shard may be refused with no fault. A stop refuses redis-py's `WATCH` for as long as one of its connections stays busy.
- A file that is copied in place without truncation keeps its old closing line.
- After a restore to before a feed existed, an ID made from a date still gives nil.
- The shop can put back an older cookie than a later answer gave.
- Seen: an `XTRIM` that rewrites a stream reaches a feed as `set`.
- Sends wait, with no word in status, while a client's own key `homestead:restore` exists after a whole restore.
- Not tried: outside certificates for clients, a new token key, rights that change amid a transaction.
