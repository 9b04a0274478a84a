# Orders that change, and big sellers

## Problem

A key's first change moved it to the hot tier for good. Real orders go from placed to paid to shipped, so none of them stayed in history. No benchmark showed it, until [`orders.json`](load-generator.md#real-orders). There v0.4.0 did not get through a run with 1.2 million orders within 130 s, in three tries, where Kvrocks took 80 to 87.

A seller with over 4,096 orders had no list, so each new order waited for a lookup in Pebble, one after another: 30 times the cost of anyone else's.

## Which tier

| Option | Verdict |
|---|---|
| Each replica decides at its checkpoint, by age | A lookup in the other tier for every overwritten key, in twelve copies. Digests and copies would have to ignore tiers |
| Move an order back once it has rested for some minutes | Logs it a fourth time, passes it through Pebble, and needs a date in each record. With 40 million users it would also move most carts after every visit, and back at the next |
| Keep every long value in history, however it changes | A long cart would be logged whole at each change, and be cold on every follower. See the overwrites below |
| **Keep it there through its first few small changes** | Chosen. The home decides from the record alone, which counts them |

What tells an order from a cart is that it changes seldom, and stays about the same size. The size matters: without that rule a cart that was created with three long items would be logged whole for its next changes, where a patch has a tenth of the bytes. A collection is given three changes and a string seven, since a hash's change is otherwise that cheap.

A key that has left history does not come back. That leaves out an order that is built from a short value in many steps, one with more changes than those, and those that v0.4.0 moved. They cost what they did. The way to mend that is the second option with an age of days, or with "no longer in the leader's cache" for an age.

## Values that are overwritten for ever

We hoped that keeping these in files would also mend their cost, which v0.4.0 raised by up to 60%. It made that worse. Untagged keys were set at random, with 96 MiB of memory, in single runs side by side on a swamped host (`-bench Overwrites`, scaled down):

| Changes allowed in history | 100 MB of 1 kB, written 6 times: µs a write | Bytes to disk for one | Disk for a byte of data | 150 MB, 16 times: µs | Bytes to disk |
|---|--:|--:|--:|--:|--:|
| None | 57 | 1.4 | 3.2 | 83 | 3.6 |
| 3 | 79 | 1.7 | 2.0 | | |
| 7 | 77 | 1.8 | 1.5 | 117 | 4.7 |
| Any number | | | | 133 | 5.5 |

With 300 MB of 4 kB, the first three rows took 147, 165 and 148 µs. The second set tended the store just after each checkpoint, when it takes writes to have paused, which overstates the last two rows. Files take half the room, but garbage that is spread evenly is dear to collect, and each write first finds the old value by way of Pebble, since an untagged key has no list. We did not separate the two. So an untagged key leaves history at its first change, as before, and a tagged one pays this for its first few. **The cost against v0.3.0 is not mended.** The next thing to try is a `SET` that does not read the value that it replaces: a key in history has no deadline and no members, so its pointer is enough.

## Lists

An entry has 24 bits of its key's hash, so it could not tell a replacement from a collision, and either made it vague. Every changed order would then have cost a lookup in Pebble as well as its read.

We first meant to infer a replacement from the deletion that comes before it. But a log of an old format deletes blindly, and one such guess would lose another key. It was simpler to change what an entry means: it leads to the key with that hash that was placed *last*, and a reader who finds another key there asks Pebble. Amending became a plain overwrite, still safe to repeat, and a vague entry heals at the next put. The price is one lookup more for an absent key that shares a hash, which is one in 20,000 for a user with 800 orders.

An overlong list now points to 256 shorter ones, by the key's next byte, and those to 256 more. They cannot be split in memory, as an entry lacks that byte, so each is loaded on its first use. They are amended whether or not their parent is in memory, or an old one could count again. An absent order among 100,000 then took 0.9 µs, against 2.9 among 3,000 in the same run.

## Garbage

Two of an order's three entries die within minutes, in the youngest files. With 300,000 orders, a minute after the last write:

| One copy, MB | In all | In history files |
|---|--:|--:|
| Written once | 86 | 69 |
| Changed twice, with garbage collected from 10% once it has stopped growing for a minute | 110 | 78 |
| And as soon as writes pause, with a merge of the pointers | 87 | 70 |

We had expected the files to be the trouble. Most of the excess was old pointers in Pebble's layers, which nothing counted. Collections do count them, so a pause in writes now has them merged.

Marking read twenty pointers for each delete, and cost as much as moving the live entries: 2.6 s against 2.9, of 96 s of CPU. It now waits for deletes to reach a tenth of the entries.

## Indexes

An index of orders grows for ever, and its pages shared the carts' part of the cache. They now have a class of their own, with a quarter of the carts' weight, are preloaded last, and are the first thing that a follower stops keeping. They stay in Pebble: a page is too short for a pointer to pay.

## One codec for many files

Decoding an old order took 9 to 18 µs in a busy node, against 1.3 in a loop. We guessed at misses to each file's own tables, so files that are alike now share one codec. Side by side on a busy host, with all three of this, the members' class and the rarer marking, decoding took 4.2 s against 4.5, which is within the noise. So the guess is not confirmed. It stays because it also spares the memory of the tables.

## Against Kvrocks, a clear miss

Twelve nodes on one 32-vCPU AMD EPYC virtual machine, alternately, with `orders.json` cut to 12,000 users and sellers of 15,000 orders, `-memory 64MiB`, and 400,000 operations a second for 15 s. **Neither store carried that**, so these compare two overloads. No answer was wrong.

| | Operations a core-second | Reads refused | Writes refused | Attempts of unknown outcome | Reads of the device, an operation |
|---|---|---|---|---|---|
| Kvrocks | 24,600; 26,100; 26,100 | 11, 11, 7% | 0 | 0 | 0 |
| Homestead | 15,300; 15,800; 16,800 | 33, 30, 24% | 2, 1, 4% | 35,349; 23,991; 0 | 0.17 to 0.19 |

The aim was twice Kvrocks. Its data all lay in the system's cache, and it has five copies to our twelve. At 200,000 a second on the busy host, nothing was refused, at 15,400 a core, so overload is not the whole cause. That profile, of 107 s, was flat:

| Work | Share | What could go |
|---|--:|---|
| Checkpoints | 14% | Over two fifths is compressing, and two of an order's three versions are soon dead. Write young orders plain, and compress them as they are collected |
| Taking in the device's reads | 7%, and the kernel's part of issuing them | It decodes on the reactor, and allocates twice for each. A page is twenty reads, as a user's orders lie in twenty checkpoints. A collection could put them side by side |
| Passing cold reads to the shard, and running them again | 9%, with the writes | A lookup that finds a pointer could start the read itself |
| Collecting the heap | 6% | |
| Collecting files | 5% | With a shared codec, an entry could be copied as it is |
| Loads from Pebble | 3% | |

So few users also make an order change after two seconds, and so little memory makes checkpoints small. The full workload has not been run.
