# A write costs its change

## Problem

Effects were blind puts, and a cart is one record so that it is one lookup. So changing an item sent the whole cart to eleven replicas: on `sale.json`, 7.8 kB between nodes for 300 bytes of payload. A cart of thirty such items was also past the 4 KiB at which a hash was spread over buckets, and took dozens of lookups.

Blind puts had two virtues that had to stay. Applying reads no disk, so a cold or damaged replica keeps up. And a checkpoint reads none either.

## What to log

| Option | Verdict |
|---|---|
| The command | Every replica would need the date, the draws and the command's meaning, in every release |
| An entry for each item, and a cart put together in the cache | A scan for each cold cart, and nothing for a sorted set's pages |
| Typed edits, such as "set this field" | The store would learn every layout, and each command a second way to write |
| **A delta of bytes, found by comparing** | Chosen. Commands still put whole values. It serves carts, pages, a list's ends and a string's chunks alike |

`Pending.Commit` compares a put with the name's last value, if the home has that in memory, and logs the delta if it saves 32 bytes. The comparison does not search as a compressor would. It tries the same distance from the start and from the end, which finds any one edit and the new version in front of it. Our first also searched for the next word after 16 and 64 new bytes. Those searches never succeed inside a new item, and made a cart's delta take 2.6 µs. Searching only where 256 bytes may yet be found, it takes 1.0 µs, and applying 0.23.

| Logged, bytes | Before | After |
|---|--:|--:|
| An item of 40 bytes, in a cart of 3; of 30 | about 160; 1,340 | 87; 89 |
| An item of 160 bytes, likewise | about 520; spread | 210; 211 |
| `ZINCRBY` by a thousand places; by one | 1,673; 629 | 310; 115 |
| `LSET`; `RPUSH`, in a long list | 428; about 570 | 72; 61 |
| `APPEND` to a long string | up to 8,246 | 71 |

The carts' first column is computed. The rest of it is [for a million members](collection-layout.md), and the second for 100,000. A packed hash may now have 8 KiB.

## When the old value is not in memory

| Option | Verdict |
|---|---|
| Load it before applying | A cold follower falls behind, and a damaged one stops |
| Read it in the checkpoint | A random read for each key, in one goroutine, and damage would stop checkpoints |
| Patch only while the home has memory to spare | A guess at eleven other nodes, which a restart makes wrong |
| **Compose the deltas, and give Pebble a merge operand** | Chosen. Nothing is read until somebody wants the value |

Appending deltas rather than composing them would grow with the square of a busy key's writes.

The hard part was that a reader cannot tell whether the base already has the frozen memtable. That never mattered for puts. So a delta names its *result* by a hash of 8 bytes, and a reader skips those up to the one whose result it has. We began with a hash of the old value, which cannot tell "already applied" from "diverged". With the result's, replicas that have diverged are found out. At first each took that for its own damage, [which spread wrong data](../bugs/storage/wrong-data-spread.md).

Effects must now be applied exactly once. Restarts, copies and merges already name exact positions, and snapshots hold only whole values. Salvage concerns history, which is never patched. A copy by ranges of slots would have to skip the entries that a range has, not replay them.

## When to make the value whole

We built both. Commit 670888e does it as each patch is applied, in every replica. We expected a lookup to be nothing beside the bytes saved. It doubled the cost of applying: a follower had touched only the end of a slot's log, and now missed the processor's cache on the index, the chunk table and the old value.

Commit 2591b21 only appends the patch. A leader settles it at once, as it has to index it anyway. A follower settles a slot's patches as it saves, once for each key, with the slot in cache.

| The reference at 400,000, one run each on a busy host | Whole puts | As applied | As saved |
|---|--:|--:|--:|
| Applying, share of CPU | 8.4% | 15.6% | 7.9% |
| Checkpoints, share of CPU | 13.5% | 12.8% | 14.7% |
| Bytes between nodes, a write | 3,397 | 2,351 | 2,367 |
| Bytes to disk | 6,761 | 5,853 | 5,521 |
| Bytes allocated | 19,288 | 17,468 | 16,643 |

On a quiet host of 32 cores, we ran 2591b21 and its whole-valued ancestor alternately, three times each: `sale.json` at 275,000, with 150,000 users and a burst of 22 s.

| | Whole puts | Patches |
|---|---|---|
| Bytes between nodes, a write | 7,611; 7,575; 7,597 | 4,203; 4,201; 4,204 |
| Bytes to disk | 11,954; 12,575; 12,591 | 8,909; 8,766; 8,878 |
| Bytes allocated | 39,021; 34,654; 34,841 | 26,178; 25,995; 26,152 |
| Peak memory in all, MiB | 16,815; 15,276; 15,215 | 13,934; 14,137; 14,456 |
| Operations a core-second | 20,021; 22,195; 20,575 | 22,062; 20,667; 20,768 |
| Write p99, ms | 6% refused; 108; 123 | 104; 117; 120 |

**On one host patches save no CPU.** We had expected a tenth. Over loopback a byte is nearly free, and comparing and settling take back what is saved. The gain is in the links, the disks and memory. Separate machines, which pay for TLS and a real network, have not been timed with this change alone.

A value in history is still logged whole when it changes, as a follower has it only in a file. That includes the first changes of a cart that one command created whole.

A lane's window still counts what a write stores, not what it logs. We tried the latter, and two of the window's tests showed why not: writing the same value again logs next to nothing, yet the pending layer and every leader hold all of it. A pipeline of `COPY`s would have had no bound.

## Tests

The store's model test passed at once, which proved little: of eight rules that we then removed one by one, it missed four. It reads after nearly every step, and a read settles and heals. A test of one key that reads seldom catches three of them. The fourth, keeping an overlay in the cache after its checkpoint, only costs time.

## The copies that are left

A byte of a write is copied:

| Where | Copies | Why it stays |
|---|---|---|
| At the client's node | Socket to input; to the call | The input is reused while the call waits |
| At the home | To the value; the pending layer; the effects; the lane's entry | Later writes read the pending value, and a failed one is taken back |
| At each leader | To the Raft entry; Raft's own clone of that | The library clones what is proposed |
| For each peer | To the shard's spool; the frame; through TLS | Shards encode side by side, and share a frame |
| At each receiver | Read buffer to frame | Entries point into it for as long as the logs cache them |
| At each replica | To the log's buffer; the memtable; at a checkpoint, the file and the cache | |

Together `memmove` is 3 to 5% of the CPU, and no caller has over an eighth of that. Allocating and collecting are about 10%.

| Change, by itself: `sale.json` at 200,000, one run each | Allocated, a write | CPU |
|---|--:|---|
| With patches | 26,055 | |
| One buffer for proposals, and lanes' entries regrown by doubling (2ee2be8) | 24,275 | −2%, within noise |
| Followers count patches at their own size toward a checkpoint (cbb638b) | 23,141 | Checkpoints −13%; −4% in all |
| Reusing the chunks of memtables that nobody has read (2b3af0e; removed) | 22,265 to 18,018 | None |
| Loading the chunk tables and the slot's pointer ahead of applying (the reference; not kept) | | Indexing −30%, applying none |

We expected reuse to pay, as memtables are a third of what is allocated. But a reused chunk is as cold as a new one, and clearing a new one had been warming it. The collector's time hardly moved. That did not pay for the risk of a reader's meeting a reused chunk.

**The aim of 3 kB a write is missed: the reference allocates 13 kB.** Twelve memtables and caches take 4.4 of that, and eleven received frames 2.4. Both would have to be reused, which takes counting every reader of a record and every holder of an entry. The one trial of that says that it would buy little time.
