# How collections are stored

## The problem

Two needs pull apart. Half of all reads fetch a whole cart of up to 30 items, and must cost one lookup. Yet a seller's
list or sorted set may have a million members, be larger than memory, and still has to answer `LINDEX` and `ZRANK`.
Whatever a write stores is logged by twelve replicas, so bytes count as well as time.

## The layout

- A small collection is **packed** into its key's record: up to 128 members and 4 KiB for hashes and sets, 512 bytes
  for lists and sorted sets.
- A large one finds members by name in **buckets**, one store entry per 32-bit hash of the name. The hash doubles as
  the `HSCAN` cursor, and a seek to a random hash gives a random member.
- Large lists and sorted sets keep order in a **counted B+ tree** whose root is in the record. A packed one is just a
  tree of one leaf.
- A large list's **two ends** stay in the record.

All of these are made of the same page format. Members live under a random id, so `DEL` and `RENAME` never touch them.

The figures below come from this package's Go benchmarks: the median of three runs, on the in-memory store, on a busy
32-core Xeon. A write's time includes applying its effects. The first two tables vary constants in `members.go` and
`tree.go` at commit 4c39374.

## Packed, or always one entry per member

| | Read a cart of 3 | Read a cart of 30 | Set an item in a cart of 3 | Bytes logged |
|---|--:|--:|--:|--:|
| Packed | 0.25 µs | 1.05 µs | 1.6 µs | 218 |
| `packedMembers = 0` | 4.6 µs | 7.9 µs | 2.0 µs | 120 |

Packing logs the whole cart on every change, so its cost in bytes grows with the cart. With about seven cart reads to
each cart write, the reads decide.

## Page size, on a million members

| Leaf bytes, fanout | `LINDEX` | `ZRANK` | `ZINCRBY` | Its bytes | Pop or push | Its bytes |
|---|--:|--:|--:|--:|--:|--:|
| 256, 8 | 1.8 µs | 3.7 µs | 55 µs | 1,443 | 14.6 µs | 536 |
| **512, 16** | 1.7 µs | 3.6 µs | 54 µs | 1,851 | 12.0 µs | 676 |
| 1,024, 32 | 2.0 µs | 3.5 µs | 41 µs | 2,535 | 12.9 µs | 972 |
| 4,096, 128 | 4.9 µs | 8.3 µs | 82 µs | 7,364 | 20.6 µs | 2,915 |

A disk-sized page loses on every count, because pages are searched linearly and logged whole. 1,024 is faster for
`ZINCRBY` but logs 37% more, twelve times over, so 512 stays.

## A wrong guess: logarithmic is good enough for a queue

At commit 4c39374 a list was only a tree. Timed beside Valkey in a cluster, popping and pushing on a million elements
was the worst gap of all: 39 µs of the leader's CPU against 0.8, and four times Homestead's own cost on a list of ten.
Each one rewrote a whole path, and every page then paid again to be applied and checkpointed.

With the ends in the record, the benchmark fell from 12.0 to 5.5 µs and from 676 to 572 bytes. In the cluster, the long
list costs 1.4 times the short one. The price is a larger record, so `LSET` in the middle logs 900 bytes, up from 643.

## Not built

- **One entry per list element, at dense positions.** Pushes would log less, but `LINSERT`, `LREM` and `LTRIM` would
  write an entry per element moved or removed, and pass the 16 MiB limit on a large list.
- **The tree for hashes and sets too.** It would give exactly uniform random members and less code. But an `HSET` into a
  million fields logs 71 bytes with buckets, where replacing one element of a tree that size logs over 600.
