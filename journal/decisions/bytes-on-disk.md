# Where the written bytes go

## Problem

With half of the cores idle, the reference at 1,100,000 operations a second had a write p99 of 101 to 213 ms, and `shop.json` at 400,000 had up to a quarter of its writes refused. Twelve nodes wrote 4 kB for each write to one disk. [We suspected the disk](../measurements/redesign-beside-v0.6.0.md).

## The account

These are bytes for one write in one copy, for the reference. The log's are from taking apart one segment of a run at 330,000, and the others from the growth of files in that run and from the sizes of entries. Values are noise, so their floor is their size. The floor is an estimate.

| | Written | Floor |
|---|--:|--:|
| Log: items and orders | 119 | 119 |
| Log: names, versions, hashes, lengths and `ONCE` replies | 91 | 35 |
| Log: padding of each sync to 4 KiB, which falls as the load rises | 10 | 0 |
| History files | 96 | 96, or none if the log's own copy were kept |
| `ONCE` files | 15 | 10 |
| Tables, before any merge | 20 | 15 |
| Reserving a segment, which writes nothing | 0 | 0 |
| **In all** | **350** | **275, or 180** |

Merges come later, and grow with the number of users. In `shop.json`, values alone are 390 of the log's 500 bytes. Its burst therefore needs 510 MB/s for the twelve logs, whatever the encoding, and 350 more to save the orders.

## What the disk does

`shop.json` ran for 44 s with 100,000 users on a 32-core virtual machine, in three alternating pairs, while we read `/proc/diskstats`.

| On the disk | Written in the burst, MB/s | Requests refused |
|---|---|---|
| Everything | About 1,050 while the disk kept up. In each run it fell to 480-590 for eight seconds or more. | 471,000, 52,000, 149,000 |
| Only the logs | 650, throughout | None |

While the disk kept up, a write to it took 0.3 to 0.4 ms and the write p99 was 78 to 98 ms. So checkpoints do not get in the log's way. The disk itself changes speed: two runs met that 3 s into the burst and one after 16 s, and afterwards it took 1,300 MB/s. We guess that the host's cache of new blocks fills, as logs reuse their files and never brought it on. During such a spell the disk takes less than the logs alone need, so no pacing can help.

We first blamed small pages, as a synthetic writer's syncs took 0.5 ms from huge pages and 1.5 without. That did not repeat, and the heap is on huge pages already. Overwriting files rather than filling new ones saved a quarter of a sync's time, which the log already does.

## Options

| Option | Verdict |
|---|---|
| **Compress each entry's effects once, at the owner** | Chosen, from format 6. It shortens twelve logs and eleven messages. |
| Compress each batch of the log | Twelve times the work, and no gain on the links. Not built. |
| Leave out what a replica could work out from a key | About 10 more points on noise, by estimate, and none on values. The store would have to know how commands name keys. Not built. |
| Keep orders in the log's files, and write them only once | It would save 27% on the reference and a third on the shop, but only for values that do not compress: JSON would take 2.6 times the room for ever, or be rewritten after all. Every shard shares the log, so damage, copies and purges would no longer stay within one shard. The log could not reuse its files, so the disk above would see more new blocks than it does now. Not built. |
| Compress orders at the owner, against a dictionary that is replicated | A dictionary is made of users' data, so an erasure would have to rewrite all orders through the lanes. Backups and feeds would need dictionaries too. We made [each copy's compression cheaper](compressing-orders.md) instead. |
| Keep young orders out of checkpoints, as two of three versions die within seconds | A checkpoint already saves only a key's last version. Real orders change over days, and memory cannot hold them that long. Not built. |

These are on the records of one segment of each workload, on a busy host.

| Size; ns a byte to encode; to decode | Reference, 8 kB an entry | `orders.json`, 3.6 kB an entry |
|---|---|---|
| **Snappy** | 86.0%; 0.9; 0.27 | 67.0%; 1.5; 0.53 |
| S2 | 85.8%; 0.9; 0.28 | 66.6%; 1.4; 0.49 |
| S2, better | 84.5%; 3.6; 0.34 | 65.1%; 2.2; 0.50 |
| MinLZ, balanced | 84.0%; 1.7; 0.29 | 63.9%; 2.8; 0.60 |
| zlib, level 1 | 83.2% | |

Snappy's assembly and its Go give the same bytes, so a simulation's seed means the same on every processor. It costs about 0.9 µs for a write, over all twelve copies.

Effects that would shrink over eight times are left as they are, because batches and windows count an entry's bytes and must still bound the work of applying it. An entry holds many users' writes, so someone who can both write and see the sizes of packets between regions learns a little from them, as with any compressed replication.

Two tools had counted on entries being stored as they are. The simulation filled logs and links with one repeated letter, and now uses noise. The search for erased data now looks inside compressed effects.

## The gain

In one run each of the reference at 330,000, for 20 s, a write sent 2,389 bytes between nodes before and 2,136 after. It wrote 3,919 bytes to disk before and 3,731 after, which also depends on how many checkpoints fell within the run. The runs at full rate have not been repeated.
