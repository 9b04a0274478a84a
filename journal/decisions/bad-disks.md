# Disks that fail as real ones do

## Problem

Our fault tests spoilt files through Go's file interface: wrong bytes, a failed sync, a call that hangs. Under a real file system, on a device that misbehaves, v0.4.0 had five faults that none of them could show.

| The disk | v0.4.0 |
|---|---|
| Cannot read one block. That is what wear looks like, and a flipped bit on btrfs. | Exited at every start. The scrub dropped the error. |
| Freezes, under ext4 | Could freeze whole, `PING` included |
| Is slow or frozen only for reads | Kept its leads, and was called healthy |
| Has one flipped bit in a value of 8 MiB | Failed half of the shard's requests for two minutes |
| Has sectors of 16 KiB | Could not write its log |

And no test failed if the log's `fdatasync` was taken out, as that call is made by descriptor.

## The device

`lab/blockdev` is a loop device over a file that the test serves through FUSE, with a cache that only a flush makes durable. ext4's own shutdown call would have been simpler, but a direct overwrite is on the device already when it comes, synced or not. Without the log's `fdatasync`, `TestDevicesAllLosePower` loses confirmed writes on ext4 and XFS, and on btrfs the cluster does not come back.

Our first test of the freeze, on a whole cluster, passed on the old build too: we had not made it meet a file whose extents were out of memory. The one that stays is of the queue alone, and fails on the old code.

## An unreadable block

Only a *read's* error is damage. The same `EIO` from a write or a sync still ends the node, so each kind of file marks its own reads, and nothing judges an error after the fact. Direct I/O also passes on `ENODATA` and `EILSEQ`, and file systems have `EBADMSG`, `EUCLEAN` and `EBADE`.

- **The log** reads a failing segment again block by block. We first left zeros in a bad block. A record of zeros then passed its checksum at every start, and failed when it was read again, which ends the node: a loop. The block is now filled with noise. A bad block where the log seems to end is damage, not a torn tail, as it may hide any number of syncs.
- **A history file** loses only the entries in the block, although it is read in steps of 256 KiB.
- **The witness and the identity** are deleted and written again. Writing 16 bytes of a bad block fails too, as the kernel must read the rest.
- Pebble reports a bad table again and again while it gathers statistics. One such report, between a switch of banks and its checkpoint, condemned the sound copy. Reports are now ignored while an erasure is outstanding.

### The scrub

It iterated over Pebble, so Pebble's cache and the system's could both answer for the disk, and it never read a filter or a shadowed block.

| Option | Verdict |
|---|---|
| Have the system drop its cache of a range first | Evicts what reads need, and keeps a large folio that the range only touches. |
| **Direct reads of whole tables, and of history** | Chosen. They are aligned to 64 KiB, which suits any sector. |

Tables go from the newest to the oldest. The other way, a shard that writes over a megabyte a second would never let a pass end.

### Large blocks

Before Pebble reports a bad checksum it tries each bit of the block's first 40 KiB, with a checksum of the whole block for each. There is no option against that. It reads each block by itself, so our file wrapper verifies those over 8 KiB first, at 0.04 ns a byte. The damage is now found within a second.

### Large sectors

Padding the log's batches and the history files to the sector would have changed both formats, for disks that need Linux 6.15. Such a disk now goes through the page cache, like a file system without direct I/O. A sync then rewrites a sector that holds synced bytes, and relies on a sector being written whole, which is what the word means.

## A frozen disk

`io_submit` ran on the reactor, with `RWF_NOWAIT`. ext4 ignores that flag to read a file's extents, and to set its access time.

| Option | Verdict |
|---|---|
| `O_NOATIME`, and have the extents cached | The kernel drops them again when memory is short, which is the normal case. It also mends only the two ways that we know of. |
| io_uring | By default it starts a read in the caller too, and containers forbid it. |
| **A thread makes the call** | Chosen. It is the log's kind of thread, which does not wake the runtime's monitor. The eventfd's count says how many reads to start, so the two share no index. |

A batch of random 600-byte reads, on a busy 32-vCPU AMD EPYC virtual machine; medians of three (`go test ./internal/sys/aio -bench Batch`):

| Reads in the batch | µs to the last byte: before; after | CPU, µs | Of that, on the reactor |
|---|--:|--:|--:|
| 1 | 78; 147 | 41; 87 | 23; 14 |
| 4 | 114; 179 | 64; 104 | 35; 12 |
| 16 | 256; 355 | 121; 193 | 82; 13 |

So a batch costs one more wake-up, and the reactor less than before.

Twelve nodes on an idle machine of that kind, three runs each, alternately, of `2bef03d` and `31bd6db`, which also has the gauge below:

| | Before | After |
|---|---|---|
| The reference at 400,000: system calls, a node-second | 21,928; 21,822; 22,270 | 21,998; 22,345; 21,950 |
| Context switches, a node-second | 4,844; 4,636; 4,625 | 4,532; 4,643; 4,521 |
| Syncs a second, in all | 4,049; 4,114; 4,051 | 4,034; 4,066; 4,088 |
| `history.json` at 250,000, with 20,000 reads of the device a second: read p99, ms | 10.6; 6.5; 5.2 | 5.6; 5.9; 5.7 |
| Context switches a second, in all | 57,200; 57,400; 59,300 | 74,100; 71,500; 71,400 |
| Operations a core-second | 29,100; 27,900; 29,900 | 28,100; 28,200; 29,100 |

The reference does not notice. Cold reads pay about 3% of the CPU, which is within the spread.

To look for other such places, the cluster tests' disks now panic if the reactor touches them. That found one at once: after a restart, Raft read unapplied entries from the log, to look for changes of members and to send them. For the first it now gets an outline from the index, and the second goes the way of applied entries, in the background.

## A disk that fails only the store

A node's fitness to lead counted only its log's syncs.

| Option | Verdict |
|---|---|
| Count a read that hangs as a stalled disk | The node would stop voting and logging, which it can still do. |
| Time only a probe | Misses one bad region, or a file that hangs. |
| **Time all the store's reads, and watch whatever is under way** | Chosen. The mean read counts as the mean sync does, and anything a second late makes the node a second slow. Writes get three seconds more, as nobody waits for them at first. |

Followers read nothing, and so would always seem better, and be handed the lead again. So every node also reads one block a second from the device.

## Left open

- A running node that meets damage in its log still exits, and mends it at its next start.
- The scrub does not read Pebble's manifests or the log.
- A file system whose own metadata is unreadable is a failing disk, and needs its operator.
