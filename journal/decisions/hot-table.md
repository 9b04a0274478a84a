# Hot data in tables outside the heap

## Problem

Twelve copies apply and save each write. At 1,100,000 operations a second that took 4.0 µs a copy, which was 29% of all CPU. Every record was copied to a memtable, again when its patch was made whole, and again to the cache when it had been saved. Each of those was new memory on Go's heap, so the store made half of all garbage, and its chunks were most of what the collector marked. Marking was [44% of the writes' tail](../measurements/roofline.md). A lookup followed five pointers, under a lock.

## The design

Package `table` has an index for each hash slot, whose entries lead straight to records in memory that the process maps itself.

- **A record is stored once.** A memtable is now a list of addresses. A key's next write takes over the place of its last, and usually its block. A checkpoint marks a record as clean where it lies.
- **Blocks come in 35 sizes,** on pages of 64 KiB. The loop keeps a few free ones of each size, so it seldom takes a lock for one. Records of over 16 KiB stay on Go's heap, where they are few.
- **A plain read takes no lock.** It notes the slot's version, copies the value, and compares the version. Memory is never unmapped and every length is checked, so a reader that is overtaken reads rubbish, harmlessly, and throws it away.
- **A transaction has the slot's lock,** or a counted hold on each record that it has seen. A snapshot holds whole memtables.
- **Eviction is a CLOCK** over the indexes, which takes followers' records first. The same sweep moves records out of thin pages when the gaps pass an eighth of the limit.
- **`Freeze` and `Erase` visit no record.** `Freeze` visits no slot either: whoever next needs one starts its new memtable.

## Options

| Question | Rejected | Why |
|---|---|---|
| When is memory safe to reuse? | After a delay, as the first trial did | A paused thread would give one user's cart to another. |
| | Epochs | A reader keeps its value until it has replied, and a snapshot lasts hours. Either would hold up all reuse. A block that waited would also be cold. |
| One index for a shard? | | It must grow in steps while others read it, and needs a lock of its own. A reader has to visit the slot anyway, to learn whether a missing key is absent. With 40 million users a slot's index has 128 KiB. |
| The index outside the heap too? | | It is one object without pointers for each slot. On the heap, a reader can mark an entry as read with no fear that the index has been freed. |
| Save hot keys by a sequential dump? | | Sorting and building Pebble's table take 0.35 µs a copy, of which pointers to history are about a third and would stay. A dump could so save 0.2 µs at most. It would need a second store for data that does not fit, and a new format. |
| History and `ONCE` ids straight to their files? | | That puts compression on the loop, and gives up sorting a checkpoint's orders by user. They wait in blocks instead, which cost the collector nothing. |

These were argued from the profiles, and not built.

## What it gained

The reference workload at 1,100,000 operations a second, with 300,000 users, for 45 s, on a 32-core AMD EPYC virtual machine. The commit and its parent ran alternately, three times each, built without a profile and while being profiled.

| | Before | After |
|---|---|---|
| Cores | 18.1; 17.8; 18.0 | 16.4; 17.0; 16.0 |
| Write p99, ms | 101; 86; 84 | 85; 82; 80 |
| Read p99, ms | 12.0; 6.9; 6.7 | 7.0; 5.7; 4.4 |
| Bytes allocated for a write, in the whole cluster | 11,500 | 5,700 |

| Medians, µs | Before | After |
|---|--:|--:|
| Applying, a copy | 1.29 | 1.35 |
| `CheckOrder` | 0.41 | 0.06 |
| Saving | 1.73 | 1.18 |
| The collector, for the whole process | 0.55 | 0.07 |
| **A write in each copy** | **3.98** | **2.66** |
| Looking a request's key up | 0.66 | 0.75 |

**The aim of 1 µs is missed, and lookups got no cheaper.** Applying now includes making followers' patches whole, and a lookup includes copying its value. Alone on a core, `BenchmarkSaving` went from 1.33 to 0.99 µs for a follower and from 2.16 to 1.46 for a leader, and a lookup among four million records takes 127 ns in batches of 32. In a cluster a batch is small, and by the next turn the processor has forgotten even the allocator's own tables.

## What we got wrong

- **The first version made lookups 2.5 times as expensive.** We took the address of a slot's field in order to load it ahead. Go reads the struct there, to check that its pointer is not nil, so every lookup waited for that line alone. Finding the slot's pointer was a second wait. Slots now lie in arrays of 512.
- **We used memory after freeing it, twice, in the first hour.** A checkpoint kept the names of dropped collections in records that it had released. And the table first kept a large record rather than copy it, though one caller passed a scratch buffer. It now always copies.
- **Memory outside the heap does not hurry the collector.** Reading a backup erases and refills a small store for each user, with no checkpoint, and makes a new store for each slot. Neither gave its records back in time. Applying now frees what an erasure has left, and so does closing a store.
- **Each checkpoint first compacted until the gaps were back within an eighth.** No test on one host had a large cache that was full. On twelve machines with ten million users, in a burst, that was 13% of all CPU. A page has records of many slots, so hardly any comes free before a whole round, which moves nearly every record. Upkeep now takes 2,000 steps a second, and a checkpoint compacts only once the gaps are half of the limit.
- **The race detector does not see this memory.** So race builds and simulations overwrite each block as it is freed. Half of a simulation's transactions are also given copies, which are wiped at `End`. That found four tests that kept values too long. Reading had found the one place in the product, `Recall`.
- **Evicting in the order of hashes made a simulation depend on the hash's seed,** so it has a fixed one. One seed still ran differently: a read set's loaders raced for which list was cached. They now take turns there.

## Why ten minutes got slower

With `memory = "64MiB"`, 30,000 users and 50,000 operations a second, the cache fills in a minute. These are seconds of CPU in 29 s, on three crowded cores, with folders in memory; one run each.

| | Before: first half-minute | Fifth | Ninth | After: first | Fifth |
|---|--:|--:|--:|--:|--:|
| Reading the disk | 0.0 | 2.0 | 3.4 | 0.1 | 0.1 |
| Evicting | 0.1 | 0.7 | 1.0 | 0.0 | 0.0 |
| Marking | 1.9 | 3.3 | 3.4 | 0.9 | 1.1 |
| Pebble's merges | 0 | 0 | 0.7 | 0 | 0 |
| All | 55.9 | 63.3 | 65.7 | 56.6 | 58.9 |

Half of those reads were of old orders, which had a 25th of the cache. The other half were lookups of hot keys in Pebble, though the live ones would have fitted. Up to a third of the cache was replaced records, and one eviction makes every absent key of its slot a lookup for good. Now nothing dead is kept, leaders give way last, and a replica reads back what a burst has cost it.

A later build, which also reads orders through the page cache, ran the same way for six minutes. Its cores by half-minute were 1.99, 1.85, 1.94, 1.92, 1.71, 1.71, 1.71, 1.78, 1.82, 2.34, 1.93 and 1.77. In the tenth every part of the profile was up by about a third, and the hypervisor took up to two cores during the run. Evicting, merging and packing together grew from 0.1% of the CPU to 1.7%. The p99 was too noisy to judge. **Ten minutes at 600,000 have not been run.**

## Other loads

One run each, on three crowded cores. In the clusters the later build has other changes too, so only the store's own functions are counted: applying, `CheckOrder`, saving and marking.

| | Before | After |
|---|--:|--:|
| `sale.json` at 25,000 for 20 s, seconds of CPU | 6.8 | 5.1 |
| `shop.json`, likewise | 5.0 | 3.4 |
| `BenchmarkOverwrites`, 100 MB of 4 kB values, µs a write | 29 | 26 |

With four million users, `BenchmarkUsers` found 353 bytes a user, 265 ns to look up a header and a cart, and 8 ms for a whole collection. Forty million have not been run.

## What separates us from the floor

The floor is 0.7 µs a copy. From the profiles at 1,100,000:

| Part | µs | What might reduce it |
|---|--:|---|
| Applying: three rounds of waiting for memory | 0.47 | Load ahead for all of a turn's entries at once, rather than for each entry. Keep a block's size in its entry of the index. |
| Making patches whole, and checking effects | 0.25 | Parse a delta once, not twice |
| The rest of applying: hashes, locks, blocks, copies | 0.6 | |
| Pebble's table, with sorting | 0.35 | Larger checkpoints. They now cost less memory, as a key is held once, but still lengthen a restart. |
| History and `ONCE` files | 0.27 | |
| Walking memtables, cleaning records, amending lists | 0.55 | One walk in place of two |
