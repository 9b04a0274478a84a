# Erasing a user

## The problem

After `DEL`, a repeated `ONCE` id still returned a user's address, and a deleted value was on all twelve nodes after ten idle minutes. Upkeep frees space, so it ignores a file with a few dead bytes, and an idle log never ends its segment.

A value can be in seven places: tables, under a deletion; history files, as a dead entry; **a history file's compression dictionary**, which is made of sampled values and is handed on from file to file; `ONCE` files; the log; the log's spare files, and the unwritten tail of a recycled segment; and folders that were set aside. The dictionary was not on the first list. It turned up only in reading the codec, and a design that rewrote just the files with the user's entries would have kept it for ever.

## Stored replies

Outcomes are found by a hash of partition and id, and cannot be listed.

| Option | Why not, or why |
|---|---|
| An index of ids by partition | One more effect for nearly every write |
| The time of the erasure in the partition's header | A header is given up 30 s after the last key, and the time is needed for 27 hours |
| **A marker among the outcomes, under the empty id** | Chosen. It expires with them, travels in copies and merges with them, and the table in memory says that it is absent. |

An outcome has only its deadline, in minutes, by the clock of whichever region was home. So "before the erasure" cannot be a comparison of dates. The marker's deadline is an hour ahead, and every later outcome is given one beyond it. That costs each `ONCE` write one probe of the table. `BenchmarkShop/checkout` took 3.7 to 4.6 µs with that and the counting of keys, and 3.8 to 4.3 without, in three runs each on a busy host.

A tombstone stays for good as well, since a backup of Monday may be restored on Friday.

## The bytes

| Option | Why not, or why |
|---|---|
| A key for each user, which erasure destroys | A lookup and a cipher on every read, no compression across users, and the keys need purging in just the same way |
| Overwrite entries in place | A torn write or a concurrent reader sees damage, and files are shared by hard links |
| Rewrite only the files that have the user | A user with 850 orders is in nearly all of a shard's 80 files. And dictionaries. |
| **Write the whole shard again, once for all erasures so far** | Chosen. It needs to know nothing about who was erased, except for replies. |

At 20 GB a shard and twelve shards a node, twice a day is 5.6 MB/s of writes on each node. That is arithmetic: the largest shard that was purged had 32 MB, and took about 2 s. The rest between purges follows from how long the last took, so a small cluster needs no setting to be quick. On an idle cluster of twelve nodes, with one killed during the erasure, a search that decodes every file found nothing after 47 s. Most of that is the wait for an idle checkpoint.

What is due is an empty file, made before the checkpoint that has the tombstone. A field in the stamp would have needed a format, and the stamp is written in the oldest. A copy of a shard has all its tombstones, so it causes a purge too. That is wasted on the shard's new files, but it is what cleans the log and the set-aside folders of a node that was down.

A node that gives up a replica never hears of later erasures, so it purges its log at once. The simulation found that a node with no replica left then waited for ever: it logs nothing, so its new segment never came to be.

## Redacting ONCE files while they are read

A file's outcomes are added again in pieces of 4 MiB, so no checkpoint waits long, and then the file is dropped. Sets share one table. A reader that holds an old set could thus find the old entry gone and the new one in a file that it lacks, take the id for unused, and run it twice. So the drop is a commit of its own, and a lookup that misses tries again if the set has changed.

## Large partitions

One write has 100,000 steps. A delete of a whole range of keys would be a new kind of effect, which must also find each collection's members and each key's deadline. Erasing in steps needs neither. A step that leaves keys answers with an error, since a number would pass for success.
