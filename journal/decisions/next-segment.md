# Preparing the log's next segment

## Problem

A sync that began a segment, or had over 1 MiB, went to a worker. For a segment, that closed a file, opened another, reserved 32 MiB, wrote, synced and renamed it, synced the folder and renamed the note of the newest segment. All of the node's commits waited. With writes tripled, traces gave such syncs 30 of the 49 ms that the slowest hundredth of commits took.

## Options

1. **Name the segment ahead of time too.** Not built. A header says where the segment before it ends, which is not known yet. To v0.6.0, a named file with no header or the wrong end is damage.
2. **Confirm first, and rename afterwards.** Not built. After a crash between the two, v0.6.0 would take confirmed writes for a spare file.
3. **Open and reserve ahead, and have the log's thread do the rest** (kept, `455af02`). Once a segment is half full, a goroutine prepares a spare file, and writes nothing to it. The thread then writes the header and the batch, syncs, renames and syncs the folder, as one order. The files, and the order in which they become durable, are as before.

The preparer is not the janitor, because on a full disk it may wait for the room that the janitor makes. A purge deletes a prepared file that was recycled, and a disk that is short of room keeps none. A worker still takes a sync that finds the disk full or no file prepared: at a start, after a purge, or if the log outruns the preparer. The reactor now checksums batches of any size, at about 0.04 ms for each MiB.

## Measurements

Both are from a 32-vCPU AMD EPYC virtual machine. `BenchmarkChangeOfSegment` ran once, over 12 segments with syncs of 125 kB. Times are in ms.

| | First sync of a segment, median | Its longest | Other syncs, median |
|---|--:|--:|--:|
| New files, before | 1.80 | 2.76 | 0.39 |
| New files, after | 1.37 | 2.03 | 0.43 |
| Recycled files, before | 1.15 | 1.88 | 0.33 |
| Recycled files, after | 1.07 | 1.37 | 0.37 |

So an idle machine gains little: three syncs remain, of the last segment, the next and the folder. With the folder in memory, on a crowded host and with no pause between syncs, a recycled file's first sync fell from 3 ms to 0.25. A new file's only fell from 17-22 ms to 12-14, as a log that writes 1 GB a second outruns the preparer.

`burst.json` ran at 600,000 for 24 s with 200,000 users, in turn, without waiting for the preload to be saved. No answer was wrong.

| Build | Time that the host withheld, CPU s | Sync p99, ms | Write p99, ms | Writes refused |
|---|--:|--:|--:|--:|
| Before | 213 | 38 | none: too many refused | 127,156 |
| After | 277 | 33 | 918 | 0 |
| Before | 165 | 42 | 2,064 | 11,035 |
| After | 86 | 30 | 252 | 0 |
| Before | 8 | 8 | 107 | 0 |
| After | 151 | 25 | 877 | 0 |

**These runs do not establish a gain.** The host withheld much time in five of them, and the only calm run, which is the best, was of the old code. Among the five, the new code had the shorter syncs and refused nothing, which is what fewer trips through the scheduler should give.

The comparison was repeated on a calm host, with 300,000 users and under a quarter of a core withheld. Nothing was refused or wrong.

| Build | Write p99 in four runs, ms | The home's commit, p99, ms |
|---|---|---|
| Before | 132, 92, 211, 94 | 36, 14, 120, 18 |
| After | 101, 87, 91, 449 | 22, 14, 14, 184 |

The change was ahead in three pairs of four, and also has the worst run. So **no gain is shown**, and a change of segment is not what stalls the bad runs: each build had one, with commits of over 100 ms while syncs stayed near 13. That cause is still to be found. The change is kept, as it gives every sync one path.
