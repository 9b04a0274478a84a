# Recycle the buffers that entries lie in

**Decision.** Frames of entries, proposals and payloads come from a pool, and their references are counted. The heap is allowed less garbage to match. That saved 4% of the shop's CPU, and 11% of `large-values.json`'s.

## The problem

A write in the shop allocated 11.9 kB over all nodes, of which 76% were received frames, frames rebuilt from datagrams, proposals and payloads. The floor is none: those bytes are needed for under a second.

Clearing new pages was 19% of the CPU in the first run on a virtual machine, whose host has to provide each page too, and 7% in the second. Of those 7, the heap took 2.4, the tables 1.9, history files 1.5 and the log 1.3. The heap grows because its share of garbage [follows the tables](heap-pages-ahead.md). Allocating took another 2.7%, and collecting 0.9.

## Options

| Option | Verdict |
|---|---|
| Collect more often | [Tried before](../measurements/a-nodes-memory.md). It loses after a minute. |
| Read into large slabs, and cut frames from those | One forwarded call would pin a slab. Not built. |
| Release by position, once neither the log's cache nor a lane has an index | Copies and compaction leave entries whose index is unknown, and each would be a way to release too soon. Not built. |
| **Count references** | The count changes where a slot is filled or cleared, and nowhere else. |

A buffer that is reused too soon is a wrong answer, and the core keeps slices of its input freely. So three rules make the safe thing the default:

- **A reference may be forgotten.** The collector then takes the buffer. Truncations, resets, copies and dropped messages all do that, and needed no change.
- **Decoding copies,** unless a type borrows. Only four fields do.
- **Tests poison a buffer** as it is given back, and never reuse it, so a seed fails in the same way each time. Clusters of real processes in tests do so too.

Poison finds only a late read. The simulation's readers of a stream are done at once, so four of its tests passed with the stream's copy taken out. That copy, and the group's two guards, have tests of their own.

Raft counts nothing. The group therefore releases only at the end of `Advance`, when Raft has handed over all that it was given.

The pool is a locked stack for each size. `sync.Pool` was not tried: a reactor changes processors as it sleeps, and would search the others' lists. It has no bound either.

## Method

Runs on a shared machine differ by a tenth. So six nodes of one cluster ran each build, one or two in every region, and `perf` sampled all twelve. Builds that do the same work then differ by about 0.5%. Figures are percent of the unchanged half's CPU, from one run each, without PGO, on 13 cores of a Xeon. The shop ran at 400,000 for 30 s, with emulated disks.

## Each change

| Change | Part | Before | After |
|---|---|--:|--:|
| The pool | Allocating | 2.5 | 1.7 |
| | Collecting | 1.0 | 0.6 |
| | The pool itself, beside allocating | | 0.3 |
| Tables earn garbage only for 10 s of allocation | The heap's new pages | 3.4 | 2.0 |
| **Both** | **All** | **100** | **96.5** |
| Then only for 4 s, in a run of 60 s | The heap's new pages | 1.4 | 0.6 |
| | Collecting | 0.6 | 0.7 |
| All but 8 KiB of a frame is read straight into its buffer | Reading streams | 3.0 | 2.5 |

The first two ran together. A node's peak memory fell from 1,290 MB to 1,215, and with 4 s from 1,290 to 1,120 in the longer run. Pages are paid for once, so that last step loses 0.15% after some minutes, and is kept for the memory. A collection takes about 20 ms of CPU. One byte in nine still misses the pool, mostly as the burst begins.

An owner also spent 0.36 on compressing the shop's entries, of which next to none shrink. After eight failures in a row it now tries one entry in eight.

| Other workloads, with 10 s, and the direct read | CPU |
|---|--:|
| `large-values.json` at 20,000 | 89 |
| The reference at 600,000, with TLS between nodes | 98 |

It costs up to 16 MiB of idle buffers, and about a tenth more for those in use. With a `memory` of 128 MiB, `large-values.json` peaked at 403 MiB a node against 397. So idle buffers now get at most a 64th of `memory`, which was not run again. Forwarded calls and a payload's receipts and events are now copied once.

## What failed

| Idea | Result |
|---|---|
| A queue starts at its first place again when it is empty, and loads ahead when it is long | Queues took 0.57 against 0.50. |
| Ask a peer's format once a frame, and find frames by an integer | No change above the noise. |
| Load a shard's structures ahead as it begins to run: 19 kB for a follower, and 34 for a leader | Loading took 0.9, so they are indeed cold at each wake-up. Their users gained about 0.4. |
| Align a copy's destination, so that the runtime uses `REP MOVS` | No faster. A copy runs at 17 GB/s into the last cache and 4.5 into memory, and a node's at about 6. |
| 64 MiB of idle buffers in place of 16, with a 64th of `memory` allowing 42 | A fifth less collecting, and [the same CPU in all](../measurements/the-shops-account.md#small-changes). It changed one constant, and was not committed. |
| Another library's CRC for the log | The same 21 GB/s. The log's 0.6% is mostly waiting for memory. |

## Not built

Gains are estimates from the profile.

| Idea | Gain | Why not |
|---|--:|---|
| Send entries from their own buffers, in one vectored call | 0.3% | The third member's are cold, and the kernel would wait for them instead. |
| Propose a received batch in place | 0.3% | Each round would have three Raft entries for one. |
| Send far regions' frames over UDP alone | 1.2% | [As before](cost-of-a-frame.md#not-built). |
| Let a commit's notice and acknowledgement wait for the next beat, in Europe | 0.5% | It adds 10 ms or more to those writes. |
| A shorter encoding of effects | Under 1% | Values are 390 of a write's 490 bytes, and every copy would have to expand the rest. |

In the burst a node in the US sent 1,460 frames a second. Its 250 rounds need 1,000, far regions' batches took 180, and heartbeats and beacons 130. So there is no large saving left in their number.
