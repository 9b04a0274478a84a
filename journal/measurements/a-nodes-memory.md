# What fills a node's memory and files in the shop

## Problem

Clearing pages that a node has never used was 13% of the shop's CPU in its first 10 s, and 5% over 60 s. New blocks in files were another 5%. A node grew to 1.4 GB for 100,000 users, so I expected to find memory that was stranded or never used. **I found next to none,** though the remainder below was not taken apart. Two small gains came of looking.

## What holds it

These are from `shop.json` at 400,000 with 100,000 users, emulated disks and `--await-saving=false`, on 20 cores of a crowded virtual machine. One node's metrics, heap profile and folder were read every 3 s in a run of 30 s. The parts peak at different times.

| Part | MB | Why |
|---|--:|---|
| Writes that await a checkpoint | 470 | Six shards each save after about 56 MB, and a calm checkpoint takes seconds. |
| Garbage | 430 | Half of the live heap and half of the tables |
| The live heap, less the untouched ballast | 180 | Frames and entries are 55 of it, and nothing else is over 20. |
| Cached records | 140 | They fill pages that checkpoints have freed. |
| The program, Pebble's cache and gaps | About 150 | The remainder |
| **Resident** | **1,370** | |

A page that a checkpoint frees goes back to one pool for all sizes, and is taken before any new one. At most 6 MiB of the tables' pages are prepared ahead.

The log's segments are used again too. In a run of 36 s each node created 28 or 29 files, and all were still there at its end. They are new until the first checkpoints release some, as the log must reach back to the oldest checkpoint of any shard in the region. Creating them took 1.2% of the CPU in a run of 30 s, and 0.7% in one of 60. The other new blocks are almost all history files, which took 4% there. I found no file that need not be written.

## Trials

Six nodes of one run of 36 s had all three changes, and six had none, [as before](../decisions/keeping-a-write.md#how-it-was-measured). Each change shows in functions of its own. Either half took about 125 s of CPU.

| Change | Without | With | Verdict |
|---|--:|--:|---|
| **A leader remembers other regions' keys that left history,** as it did its own | 3,733 lookups in tables, and 0.44 s | 11 lookups | Kept. Each lookup had held up the replies behind it. It costs 48 bytes of history's cache a key. The effect on reads' p99 was not measured. |
| **The heap's profile samples every 4 MiB,** not 512 KiB | 0.57 s | 0.16 s | Kept. Profiles of allocations are coarser. |
| Garbage equal to the live heap (`GOGC=100`) | 1.75 s for new pages, 1.6 s collecting | 0.76 s, 2.3 s | Rejected. It saves 130 MB a node and 0.2% of this run. But pages are paid for once, and collections for ever, so it loses after about a minute. |

## Rejected, without being built

| Option | Why |
|---|---|
| Save sooner or faster, so that less waits | A megabyte less saves about 2 ms of new pages and 1 ms of new log, once. More checkpoints rewrite the busy keys more often, for ever. [Both sizes and a faster pace](../decisions/keeping-a-write.md) had made no difference in a run. |
| Eight sizes of block to a doubling | An order would take 1,920 bytes, not 2,048. That is about 20 MB a node, or 0.1% of a run. |
| Let only cached records earn garbage | History fills the cache in time, so the same pages would only be cleared later. |
| Keep fewer of a leader's new orders | Reads that go to disk are already a third to a half of the slow ones. |

A new megabyte costs about 2 ms here, as the host must provide it too. That is a price of starting on such a machine, and not of running. What would lower both the heap and its collections is to allocate less: three quarters of the bytes are frames that were received, and entries that a leader proposes.
