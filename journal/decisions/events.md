# Sends and feeds

**The problem.** A sale is a write at the buyer and one at the seller, and a crash could part them. Nothing could learn of an order without scanning everything. A worker that shipped orders from us-west took the homes of 100 of 100 shoppers in eu-north.

Options without figures were argued, and not built.

## One relay for both

A write leaves *events* in its lane's entry, beside its effects. One replica of each shard acts on them, by ordinary calls that are harmless to repeat. So it needs no fence, and moves and takeovers need no case of their own.

A relay at each partition's home would save a hop, but its queues would have to follow every move. One for the shard sees all lanes in an order that already respects moves. It sits in the more central half of the regions, which bounds the detour.

With neither feature in use, an entry and a call are each a byte longer, and a write passes a few tests of a nil pointer. A new leader on duty scans its shard's outboxes once, in the background.

## Where a send waits, and what stops a repeat

A log can be lost, and money must not be, so a send is stored in its sender's partition. It is no key. An erasure and a user's restore thus pass it over with no rule for the case.

| To stop a repeat | Against it |
|---|---|
| A `ONCE` id | It lasts a day. A restore to last week would repeat every send that was delivered and not yet deleted. |
| A receipt for each send, deleted after the send | A fourth write, and a late copy of a delivery can still follow it. |
| A cursor for each of the sender's lanes | It means nothing in a restored cluster. |
| **The last number from each sender** | It stays for good: 50 bytes for each pair, beside an order's thousand. |

Numbers count for each sender, and not for each pair, so they have holes, and the receiver cannot check the order. The relay keeps it, by one queue and one call at a time for each receiver. Numbers without holes would have left a pair stuck for ever after an operator gave up one side's writes.

A failed send becomes a send to the stream of errors, in the same write, and so is reported exactly once too.

## A restore to any moment

Each shard is cut by its own dates, and regions' clocks may be a second apart. A cut with a delivery and without its send creates money. One with the deletion and without the delivery destroys some. Three rules rule out both:

1. A delivery carries the latest date that its relay had applied, and the receiver refuses it until its own date is later. With good clocks that never waits.
2. The deletion is dated two seconds after the delivery, which is more than dates can differ by.
3. A shard that has ever sent tells backups that they are complete up to two seconds earlier. Otherwise a fast clock could end its log without a send that a slow clock had delivered "before" then.

`TestEveryMomentHasEachSendOnce` sets regions' clocks 900 ms apart, and restores to 110 moments. Rule 3 at first began with a shard's first send, and the test found that this very send was then unprotected. It now waits two seconds if a backup is following. The test also found that a refused deletion was dated later at each attempt, so that a slower clock never accepted it.

A cut by dependencies would need no clock. But it needs a fixed point over all shards' logs, which separate machines restore, and there may be none between two copies.

A restore stores partitions in any order. So restored sends wait until its note is gone, and are then read from the store.

## Where a change waits

Effects are patches and pages, so values have to be logged at the home. Each lane has its own copy of the list of feeds, written through that lane, so `HS.FEED CREATE` is exact without waiting out any staleness.

| Option | Against it |
|---|---|
| Serve `XREADGROUP` straight from the logs | It is the cheapest. But `RETAIN` would end at `kept_log`, a rebuilt replica has no log, and every stream command would exist twice. |
| Store each change as a send | No gap ever, but two more writes for each. |
| **Read the log, and append to real streams in batches** | Each entry is stored twelve times. If all logs are lost first, there is a gap. |

A stream keeps a cursor for each shard, so a batch counts once. The shard's progress is stored in its own data, so every replica knows how much log to keep, even just after a restart, which a backup's hold does not give. While progress stands still, any replica steps in. The simulation still makes a gap in a few seeds of a hundred, by wiping every disk in turn while the regions are split. Readers then get an error.

At first a full disk refused appends. But a full disk also keeps little log, so a run of deletions became a gap. Appends now go on until the reserve is touched.

An index from users to entries would cost every entry a second row. So an erasure leaves one row, which hides the user's values at once, and one pass over the stream serves all erasures since the last.

## Speed

`BenchmarkEvents` on eight cores, with 40,000 writes a second that all match, and consumers that acknowledge:

| | Cores without a feed | With | p99 to a consumer |
|---|--:|--:|--:|
| Leaves of 8 KiB, and batches every 50 ms | 3.83 | 6.43 | 3,239 ms |
| A leaf for each batch, small rows kept out of large leaves, and 80 ms | 3.80 | 4.74 | 321 ms |

Large leaves alone were a wrong guess: each append and each read patched some, which all twelve replicas then copied. The three changes were timed only together. The two to leaves took an append's allocations from 2,650 to 2,115 bytes an entry.

On 32 cores, at 100,000 writes a second, that design took the nodes from 5.4 cores to 11.7, far over the target of 15%. Those runs lasted 8 s, in which the heaps were still growing. Leaves have since been compressed with S2 at the stream's home, so the other eleven replicas handle fewer bytes. That took an append from 1,260 to 920 ns an entry, for values that compress well. With random values, 60,000 writes a second then took 4.67 cores without a feed and 6.03 with it, on eight that the clients saturated. It has not been timed on 32.

The reference workload at 400,000 operations a second, with neither feature in use, did 43,400, 47,000 and 53,000 operations a core before these changes, and 44,000, 49,200 and 43,200 after. The host's stolen time explains more of that than the commits do.

In the profile at 40,000, half of what remained was checkpoints, as a feed's entries never overwrite each other, and half of that was settling the patches of trees' inner pages. Appending a feed's leaves to the history files, which are written once, is the next step.

## A seed that catches up slowly

Seed 258 of `TestEventsUnderFaults` once left us-west 81 of a lane's 798 entries behind after 30 s. A cell has one fetch under way for each lane, which that seed's tiny batches held to 1,024 bytes, over a round trip of 70 ms. That is 15 KB a second, which is too little to overtake the market, as that goes on trading while the fault's script waits. Nothing was stuck. Six more seconds did not help, but with the market stopped for the wait, the seed passes. About one seed in a few hundred draws such a case, and the test is unchanged.
