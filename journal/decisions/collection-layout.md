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
- A long string is cut into **chunks** of 8 KiB, but only once something edits it or changes its expiry.

The collections are all made of the same page format. Members live under a random id, so `DEL` and `RENAME` never touch them.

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

## Logging only what changed

Timing every family on five sizes and on 64 KiB values showed that the widest gaps were bytes logged again unchanged,
and results stored one member at a time. Before is commit b4a3a68.

| | Before | Its bytes | After | Its bytes | Change |
|---|--:|--:|--:|--:|---|
| `EXPIRE`, 64 KiB string | 73 µs | 65,568 | 1.1 µs | 45 | Chunks |
| `SETRANGE`, the same | 107 µs | 65,562 | 13 µs | 8,246 | Chunks |
| Reading it back in full | 1.9 µs | | 5.6 µs | | Their price |
| `LSET`, a million | 17 µs | 900 | 10 µs | 428 | Unchanged pages are not written |
| `ZINCRBY` by one place, a million | 32 µs | 1,266 | 24 µs | 629 | The same |
| `ZINCRBY` by a thousand places | 44 µs | 1,851 | 43 µs | 1,673 | The same |
| `ZUNIONSTORE`, 10,000 | 100 ms | | 31 ms | | The tree is built in one go |
| `COPY`, list of 10,000 | 9.3 ms | | 2.9 ms | | The same |
| `SINTER`, 10,000 | 16 ms | | 5.6 ms | | Both sets are listed |

`SET` does not cut a string up, because most long strings are only ever set and read whole, and would pay for chunks
without gaining from them.

A far `ZINCRBY` barely gained. Exact ranks need a count on every level of both paths, and each page is then paid for
again in the store's sorted layers. In a profile of a cluster's leader, the whole command was 37% of the time.

## How much work one write may do

The first limit, 250,000 steps, was a guess. On a `dev` cluster, a `ZADD` of 45,000 members was within it, yet held
its node past the 300 ms election timeout. It failed, and the node lost the lead of its shards, three times in three. With
100,000, and with bulk pushes and tree paths charged at their cost, twelve writes near or past the limit caused no
election.

## Not built

- **A shorter `ONCE` record.** With the reference workload's keys, a top-up logs 124 bytes, a checkout 779 and a change
  to a cart of three 200. Halving the digest and packing the reply would take about a dozen bytes from a quarter of
  the writes: 1% of the total.
- **One entry per list element, at dense positions.** Pushes would log less, but `LINSERT`, `LREM` and `LTRIM` would
  write an entry per element moved or removed, and pass the 16 MiB limit on a large list.
- **The tree for hashes and sets too.** It would give exactly uniform random members and less code. But an `HSET` into a
  million fields logs 71 bytes with buckets, where replacing one element of a tree that size logs over 600.
