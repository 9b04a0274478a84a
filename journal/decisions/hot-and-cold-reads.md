# What stays in memory, and how the rest is read

## Problem

Carts, balances and headers are a thousandth of the data, and ten reads in eleven. Old orders are the rest, and are read at random. One cache held both, only on leaders, and that failed in four ways.

- Reading old orders evicted carts.
- A new leader was cold. On separate machines, warming it and its cold reads took a quarter of the CPU just when that was short. A shard with history never fitted, so it was not warmed at all.
- Finding that a new order's key was absent read the disk, and reading an old one probed 14 filters.
- A load went into the cache and nowhere else. In a small cache two requests evicted each other's loads, and took eight rounds each.

## Telling the tiers apart

| Option | Verdict |
|---|---|
| By a key's name | Works for one application. |
| Each replica decides at its checkpoint | It would have to look every overwritten key up in the other tier, in all twelve copies, and replicas would differ. |
| A new operation in the effects, "put, and it is new" | The first plan. Pending writes, snapshots, digests and the checkpoint's sort would each need a case for it, and for deleting one. |
| **A fifth space, which the command chooses** | Chosen. A write that creates a key of 256 bytes or more, with no deadline, puts it in `History`. Its first change is a deletion there and a put in `Records`. Nothing below needed a new case. |

The price is a second probe of memory for an old order or an absent key.

Half of a key's 32-bit hash is now its partition's. A longer prefix would have told partitions apart exactly, but 2,400 users in a slot share 65,536 values, so under 4% have a neighbour. In return keys are no longer, untagged ones did not move, and a `SCAN` cursor still fits the 53 bits that JavaScript has.

## One cache, three queues

Hot records, lists and history's values are all records in the same table, without pointers for the collector to follow. Each class has its own chunks and its own queue, and the one that is furthest over its share of 16 : 4 : 1 gives way. A class that wants less leaves the rest to the others.

The design that was measured beforehand kept history out of the cache altogether. We did not follow it: a popular key that was written once would cost a read of the device every time, however much memory was free. But caching every order that was read was as bad. In a full cache, evicting one for another took 8 µs of CPU, nearly all of it waiting for memory, beside 9 for the read itself. So a full cache takes an order at its second sighting, which a small table of hashes tells.

Every replica moves a memtable's hot records into its cache when the checkpoint is done, on the checkpoint's goroutine, 64 KiB at a time. A follower stops once they take three eighths of the cache, so a node whose hot data does not fit behaves as before. We began with half: memtables and dead records then took the cache over its limit, and leaders lost their lists to make room. The scan survives only for a restart, and for a leader that lacked room as a follower, and it reads no history.

That costs a follower about 0.8 µs a write, of the 3 that applying and checkpointing it take (`BenchmarkWrite`, on a busy host). Prefetching each slot's memtable and index first changed nothing that we could measure.

## Lists

A list has 10 bytes for each of a partition's history keys. Eight would have capped a bank at 512 GiB written in its life, or needed a second kind of address.

An entry has only 24 bits of the key's hash, so a deletion cannot know that the entry is its own. It marks the entry *vague*, which sends that hash to Pebble. So do a collision and a record of over 64 KiB. That one rule also makes amending a list safe to repeat, which settles the race with a checkpoint: a list that was loaded before the checkpoint's end is amended, whether or not it has the new entries already, and one whose load spans that end is thrown away.

A partition with over 4,096 history keys has no list, and an untagged key's is never loaded. Both go to Pebble, on a goroutine.

## Read sets

| Option | Verdict |
|---|---|
| Pin loaded records in the cache | Needs a release on every path by which a request can end. |
| Keep them with the request, and patch them from later memtables | Exact, but walks a memtable for each request that waits. |
| **Keep them with the request, until a checkpoint changes the slot** | Chosen. A load takes a fraction of a millisecond, and checkpoints are minutes apart. |

Connections used to read the disk themselves while it was quick. They now run on the node's loop, so none may.

## Scans

That would have sent every `SPOP`, `HSCAN` or `HGETALL` of a spread collection to another goroutine, one after another, since the cache has no order and Pebble cannot promise not to wait. An ordered index of the cache would cost every member memory. Instead the command asks for *segments*: ranges of hashes with some dozens of members, whose records in Pebble are cached as one value, and loaded like any other miss.

### Deleted members

A set that had shrunk from a million members to 200 took over 200 ms for each pop, on the loop. Moving such work off the loop saved the neighbours, but eight pops in one call still missed their deadline.

| Option | Verdict |
|---|---|
| Rehash a collection when it has shrunk enough | One `SREM` then pays for a scan of all that was ever there, and past some size never ends in time. |
| Checkpoint and compact after so many deletions | A queue of a million that pops and adds would rewrite itself again and again, in twelve copies, with nobody scanning it. |
| **A scan remembers the gaps that it crossed** | Chosen. The first scan after a checkpoint pays, and a put splits its gap. |

### Large neighbours

`SCAN` over twelve keys of 8 MB was refused for ever. Our first guess was the values that it read, and capping those changed nothing. It was the *empty* slots: each seek landed in the next key's block, which was too large for Pebble's cache, a thousand times a step. Slots that are known to be vacant no longer reach Pebble, and a step ends after 20 ms. The slowest took 57 ms.

## What it came to

Twelve nodes on an otherwise idle 32-core virtual machine, three runs each, alternately:

    homestead bench --workload workloads/history.json --users 50000 --memory 160MiB \
        --rate 400000 --warmup 4s --seconds 15

| | Operations a core-second | Write p99, ms | Read p99, ms | Bytes written a write | Device reads an operation |
|---|---|---|---|---|---|
| v0.3.0 | 18,500; 19,000; 19,400 | 177; 113; 102 | 40; 17; 15 | 10,800; 12,300; 11,100 | 0.012 to 0.016 |
| `59efa1f` | 34,000; 35,600; 34,500 | 88; 85; 89 | 13; 11; 13 | 6,700; 6,600; 6,500 | 0.09 |

**Both miss the limits of 80 and 10 ms.** The gain is that of all changes since the release, not only the store's. The release reads the device less because the system's cache was unlimited, and held its tables. Half of the order reads, which go anywhere in a history, are 0.09 of the operations, so each costs one read, of 5 kB.

In a profile at a third of that size, checkpoints took 14% of the CPU, applying 6, the device's reads 8, compactions 4, lookups in memory 4, and loads on goroutines 2. Checkpoints are the next thing to attack. With so little memory each slot has a kilobyte or two in one, so they mostly wait for memory, slot after slot.

Single commands were timed once, through a cluster on a swamped host, so only large differences count. On a million members, `HSCAN` took 10 µs of all nodes' CPU where the release took 24, and `SPOP` 86 against 134. `HRANDFIELD` and `SRANDMEMBER` gained nothing, as most picks were the first in their segment, and loaded it. `HGETALL` of 500 fields and `GET` of 64 KiB cost two to three times as much as before, since they now count as dear and leave the loop.
