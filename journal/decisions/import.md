# Importing from a source that is in use

## The problem

There was no way in but RedisShake with one setting changed, which homed everyone in one region and died at the first `UNKNOWN`.

## Following

| Option | Why not, or why |
|---|---|
| Be a replica: `PSYNC`, an RDB, then commands | Every command would have to exist here, have its keys renamed and stay in one partition. `SETBIT`, `PFADD` or an `MSET` of two users would end the import. Each needs a `ONCE` id. The source forks, and managed services refuse `PSYNC`. |
| Keyspace notifications | They need `CONFIG SET`, and say nothing of a flush. |
| **`CLIENT TRACKING ON BCAST`, and `DUMP` of each key that it names** | Chosen. Any client may ask for it, and it covers expiry, eviction and migrating slots. |

Copying state makes every step repeatable. Retrying after a node's death, resuming, and making up for lost notices are then one mechanism: walk the source again, and write what differs. A hot key is copied once for many changes. The price is that a large key is copied whole for each, and that the cluster is consistent only at the cut-over.

Only a key that takes several writes uses `ONCE`, as `RPUSH` must not run twice.

## Overwriting nothing

This first design [did overwrite](../bugs/transfer/import-overwrites-a-new-key.md), and [its verdict was false](../bugs/transfer/follow-misses-consumer-groups.md). Those two pages have what replaced it.

"The cluster was empty at the start" is not enough to allow deleting: a resumed import would delete what an application had written since. The state file lists a hash of each key before it is first written, and only those are ever replaced or deleted.

The comparison repairs nothing. An operator may have switched the application over at the cut-over, and a repair would undo its writes.

## A short cut-over

The cut-over walked every key, with the application stopped: a minute for five million, and an estimated 55 for a large shop. That was because [notices alone once gave a false verdict](../bugs/transfer/follow-misses-consumer-groups.md). Now the walk comes before `Following`, and notices keep its result true. Each way in which it could go stale has its own answer:

| What could be missed | Answer |
|---|---|
| The source fails to tell of some kind of change | The walk tests the notices: a key that differs must be explained by one, or the cut-over walks again. It also checks the source's count, and a sample of 10,000 keys. A rare silent change after the walk still passed, so the notices now count [only while the source runs commands that are known to give them](../bugs/transfer/silent-changes-pass-a-cut-over.md). |
| Consumer groups, which never have a notice | Streams with groups are read again. The others are only if the source's counts of `XGROUP CREATE` or `XSETID` have moved. |
| Another client changes a copy | The import reads the cluster's stream too. Its own writes come back that way, so each is read back. Without the `admin` right it walks as before. |
| A writer has not stopped | A long walk used to catch that. Now the source must be still for a second, which is most of the cut-over. |

A digest of each side would need no trust in notices, but `DEBUG DIGEST` blocks the source while it reads every key, and managed services refuse it. Walking again and again while following would load the source for days, and still leave the last changes to notices.

With five million keys, in two regions 60 ms apart and on four cores, the walk took 88 s and the cut-over 1.4 s, or 1.8 s up to the exit. A first run took 2.2 s up to the exit. It synced the whole state file of 200 MB before the verdict, and that is now done before `Following`.

The source's count is now kept for each name, as notices change it. Keys go on expiring, so it is taken on both sides of the source's own. My first version took it only before, and a hash that went in between stood in for a hidden key, which `TestAnImportsVerdictIsTrue` caught. My second read those hashes through the workers, whose deletions wait 200 ms for a survey, and so never found a still moment.

`TestACutOverReadsLittleAndMissesNothing` has each row, with four times the sample's keys. Its changes of every kind also passed once from Redis 6.2 and 8.8, and its expiries from 8.8.

## State on disk

Claims and the comparison's sets were Go maps. They are now one extendible hash table for each worker, in unlinked files, which the state file fills again on a resumption. So that file's format and its safety are as they were. Five million keys peaked at 332 and 347 MB in two runs, and 100,000 at 240 MB, where the maps took 405 MB for one million. The files' pages are in the kernel's cache, which those figures leave out. Pebble was not tried: the lookups are random and need no order or durability. A mapped file would count as the process's memory.

## JSON lines

`import` reads what `export` writes, so `jq` can bring in any store's data. Reading DynamoDB's own format would mean choosing keys and tags for the user. Go's decoder turns bad UTF-8 and half a surrogate pair into U+FFFD, and passes over unknown fields, so each of those is checked for: a misspelt `expires_at` would make a key last for ever.

## Homes

A write draws an idle partition to the writer's region, and so does a plain read. So the import reads with `READ bounded`, and moves homes after its last write.

## Speed

Five million keys were copied at 83,000 a second on eight cores that also ran twelve nodes and Valkey, and one million at 28,000 on three. So the rate follows the cores, at about 100 µs a key for all twelve replicas. A profile gives the import itself a tenth of that. Asking whether a name is taken with a plain `EXISTS`, and not inside `HS.DO`, took its CPU from 102 to 89 s, and the rate to 88,000 (one run each). The target of 100,000 a second was not reached on eight cores.

## The format

`hdt3213/rdb` was not to be had, and RedisShake's parser is internal and panics on bad input. `RESTORE` takes its payload from clients, so every length is checked against the input that is left, and everything that expands is charged to a budget. Files saved by Redis 6.2, 7.2 and 8.8 and by Valkey 9.1 are test data. The encodings of later Redis releases (templated hashes, released stream entries) follow RedisShake's description, and have met no real server.
