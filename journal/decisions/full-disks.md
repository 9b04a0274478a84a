# Disks that fill together

## The problem

A node exited when its disk was full, on the theory that its peers would serve without it. But every region stores every write, so equal disks fill in the same minute. On disks of 1 GiB every node exited, and nothing was left running that could delete.

## Who is out of room

| Option | Verdict |
|---|---|
| Each owner looks at its own disk | Misses followers, and a region that is smaller than the rest. |
| Any full disk stops writes | One runaway log file on one machine stops the world. |
| Flags in the directory | A write, needed just when writes are in trouble, and spread too slowly for the reserve. |
| **A cell is full if it has no quorum without its full members** | Chosen. One full disk costs what a dead one does, and the second is what would have stopped the cell. |

The word travels on the envelopes of letters, so it goes round cut links, and it is believed for only a second. Writing it to the cell's log would have outlived elections, but a full region that then died would have held the others up for good. The simulation holds every owner to knowing within 400 ms.

## What a full disk does

Making Pebble and the log survive `ENOSPC` would have meant an error path through each, and Pebble crashes in cleaning up after a blob file. Instead the file system waits and tries again. To both, a full disk is then a frozen one, which was already tested. A failed sync is still fatal, as its pages may be gone.

Waiting alone is not enough. The log recycles its files, so its syncs go on succeeding while checkpoints are stuck, and the node would lead on until its memory ran out. So any write that waits, or under 32 MiB of room, counts as a stalled disk.

Opening Pebble writes a manifest. A ballast file of 4 MiB holds the room for that.

## The reserve

A share of the disk is the usual rule. It would call a new node full on a laptop with 50 GB free of 1 TB. So the reserve goes by what the node holds: 256 MiB for what is in flight and for the log, the writes that await a checkpoint, and the largest shard. Each checkpoint spans its shard, so a merge may write all of that before it frees any. Rewriting narrow ranges would not have helped, since a table's file goes only with its last range.

The price is paid by small disks and few shards. A disk of 1 GiB with six shards was full at 472 and 514 MiB of values, in two runs. For 12 replicas of 20 GB the reserve is 8% of the data.

With one region on 800 MiB and the rest on 1 GiB, sixteen connections wrote up to 37 MiB a second. No disk fell below 301 MiB free, and writes resumed 2 to 3 s after the deletes.

## Which writes go on

Measuring each write's net size was tempting, and would let a counter be incremented. But a dropped collection's size is not known, an overwrite takes room until it is merged, and an application cannot foresee which of its writes will pass. So commands are marked in the table, much as Valkey does for memory, and a transaction that reaches an unmarked write is undone whole.

`ONCE` was the hard case. The Go client gives every write an id, so deletes with one must work, yet an outcome is stored for a day. Running a write without recording it would break the promise. So it is taken if it deletes something and its reply is under 4 KiB, and is otherwise refused without using the id.

The error is a new word. `TRYAGAIN:` would have had programs retry for hours, and `OOM` would send operators to look at memory.

## Reclaiming

Pebble merges when more is written, and rewrites blob files when 30% of their values are dead and they are ten minutes old. A full cluster writes nothing, so deleting would free nothing. A node that is short of room now saves every 3 s, merges each shard that has changed, and lowers the 30% to 1%. Pebble reads the ten minutes only as it opens, so that delay is gone for all disks.

## Keeping the reserve

That design shipped with three faults.

**One region stopped all.** A nearly full disk beside a node that was being patched left a cell relying on it, and every region got `DISKFULL`. Had the region been dead, nobody would have noticed. So a cell that alone is full now bars nobody, as long as two others work.

| It then | Verdict |
|---|---|
| Goes on until its disks are exhausted | The simplest, and what v0.2.0 did. It can never take a copy afterwards, so deleting data would not bring it back. |
| Stops at once | A takeover for each brush with the reserve, and equal disks would shed a region just before the second one fills. |
| **Freezes, as for a load, 128 MiB into its reserve** | No new state. It keeps a shard's worth of room, which is what a staged copy takes. |

A frozen cell cannot learn that the data has shrunk. Its source's size on disk would be a poor hint, as a node with ample room is slow to drop what was deleted. So it tries a copy, at growing intervals. That costs bandwidth for as long as an operator leaves it short.

**`EXPIRE` spent the reserve.** It stores a value again, faster than merges drop the old one: with 100 kB values the disks ran out, and then refused reads and deletes for good. A limit on size was the first idea, but 4 kB values do the same at 50,000 a second. Refusing `EXPIRE` altogether would take away a good way to free room. So rewrites are refused only once they have used 128 MiB, and resume when merges catch up. On disks of 1,500 MiB, three passes over 9,100 such values left 152 MiB free at the lowest. 6,576 of the 27,300 were taken.

**Rebuilds spent it.** A new member now takes no data on a disk that is tight, by a copy or by the log. The first version only held back the copy, and a young cluster's log brought the same data. A voter may take back the room that its data had.

## What is left

- A merge's output counts as used, so near the limit writes can be refused while one runs.
- Placement takes no account of room.

## A log that kept a region aside

`TestARegionWithSmallDisksStepsAsideUntilTheDataFits` failed once on a busy machine. The region loaded a nearly empty copy, and at once stepped aside again, every half minute. More had been written than usual, so its log had reached a third segment. A node kept the two before the newest even if nobody needed them, and with the spare that was over 107 MiB, all that the disk could give. A region that has stepped aside logs next to nothing, so they never aged. The first fix had a disk keep only what someone needs once it was overdrawn.

`TestEqualDisksFillTogether` then failed once: after the deletes, disks stayed full, within about a megabyte of leaving that level. Their files were not kept, but 71 MiB were in use, which fits two old segments and the start of a third. Writes are refused at `Full` too, so the rule now starts there. It failed in the same way again, with 74 MiB in use for 90 s after the deletes. Watching another run's folder showed the log at 64 of that disk's 80 MiB from its second segment on: a released segment became the one spare that a tight disk kept, and so freed nothing. We had kept that spare lest `DISKFULL` come and go with each segment. But a refusal that no delete can end is worse, so a tight disk now keeps none.

The same watch showed a store of 4 MiB after 60 MiB of orders. They repeated their keys, and compressed. So these tests filled only the log, their check that deletes give room back could not fail, and on a busy machine they ran out of time before they had written enough. The orders are now random. The check of the gauge also fills the disks again first, since trimming the log can end the first refusal: v0.4.0 failed there too.
