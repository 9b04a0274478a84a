# The shop's account: v0.8.0, now and the floor

The aim was twice v0.8.0's work for each core in `shop.json` at 400,000, with writes within 75 ms and reads within 5 in every 10 s. **All three are missed.** [Whole runs](the-shop-and-its-peers.md) did 1.7 times the work, and their worst 10 s had p99s of 76 to 82 ms and 6 to 7. In the burst a write takes 66 µs where it took 131, against a floor of 27. A read takes 3.5 where it took 6.5, against 1.4.

## Method

`tools/account/run.py` samples all twelve nodes with `perf` for 26 s of the burst, which is 109,000 writes and 364,000 reads a second. It ran three times for 6e60427c and for 0f80ce17, which is v0.8.0 with emulated disks, in turns on a 32-core virtual machine. No answer was wrong.

**The hypervisor took 3 to 12 cores in five of the six runs,** and samples include that time. So "Now" is the one undisturbed run, which had 60,000 operations a core, and p99s of 76.8 and 5.5 ms in its worst 10 s. "v0.8.0" is the mean of six earlier profiles, with folders in plain memory, on another such machine. Those were sorted into parts by other rules, so trust the totals more than a row. The floors are estimates from [the unit costs](roofline.md).

## The account

| µs of CPU, over all nodes | v0.8.0 | Now | Floor | The floor's basis |
|---|--:|--:|--:|---|
| Admitting, running and answering | 20 | 12.9 | 5 | The roofline's |
| Applying, in twelve copies | 21 | 10.9 | 4 | Five overlapped misses, and 1.3 kB copied |
| Checkpoints and merges | 15 | 9.8 | 5 | 420 bytes a copy |
| The log and the note, with new segments | 5 | 5.0 | 3.6 | 3,000 syncs a second |
| TCP between nodes | 15 | 6.2 | 2 | 20,000 frames a second, without their bytes |
| Repeats over UDP | 14 | 2.7 | 1.5 | One call a frame |
| Raft, lanes and host | 18 | 11.8 | 3 | A guess |
| Sleeping and waking | 21 | 5.0 | 2.5 | Four wake-ups a round |
| The collector, new pages and the rest | 3 | 2.1 | 0 | |
| **A write** | **131** | **66** | **27** | |
| Looking up and replying | 2.8 | 1.3 | 0.4, with parsing | |
| Clients' sockets | 2.3 | 1.6 | 1.0 | |
| Parsing, and the connection's turn | 1.5 | 0.7 | | |
| **A read** | **6.5** | **3.5** | **1.4** | |
| Cores in the burst | 16.7 | 8.5 | 3.4 | |

So the burst alone comes to nearly twice the work a core, but between two machines, and from one run. Of the 39 µs above the floor, a write's own path has 8, Raft, lanes and host 9, and applying and checkpoints 12.

These are the five disturbed runs, all by the same rules. v0.8.0 refused 20% and 9% of the writes in its first two.

| | v0.8.0 | Now |
|---|---|---|
| Cores that the hypervisor took | 12.3, 11.5, 3.4 | 7.5, 3.0 |
| Admitting, running and answering | 31.3, 34.3, 28.8 | 22.2, 20.9 |
| Applying | 19.1, 24.3, 23.6 | 19.2, 17.9 |
| Checkpoints and merges | 18.3, 15.9, 13.5 | 19.8, 17.2 |
| The log and the note | 14.3, 8.2, 10.3 | 12.1, 10.0 |
| TCP between nodes | 18.2, 20.4, 17.5 | 12.7, 10.9 |
| Repeats over UDP | 11.2, 12.9, 14.7 | 4.7, 4.4 |
| Raft, lanes and host | 17.5, 20.4, 22.6 | 18.9, 19.2 |
| Sleeping and waking | 16.7, 17.2, 20.2 | 17.6, 13.3 |
| The collector, new pages and the rest | 19.5, 7.2, 5.0 | 6.2, 3.7 |
| **A write** | 166, 161, 156 | 133, 118 |
| **A read** | 5.2, 5.3, 5.5 | 5.1, 5.2 |
| Operations a core, in the whole run | 31,500, 30,200, 31,300 | 42,700, 40,700 |
| Write p99 in the worst 10 s, ms | Refused, refused, 160 | 221, 187 |

**On a robbed machine the gain is only a third.** It is also less at a low rate. At 150,000 on eight crowded cores, one run of each gave 31,100 and 28,900 operations a core, with a sixth of this build's time in new pages and blocks.

## What was tried for each row

Each page has a change's gain by itself, or says that it was not timed, and what it costs elsewhere. A commit is named where the design that lost was built and kept. The other trials were settings or patches, and were never committed.

| Row | Kept | Lost |
|---|---|---|
| A write's own path, and a read | [Input waits for the beat](../decisions/input-that-waits-for-the-beat.md). [A dozen trims](cost-of-a-request.md). [Connections share a turn](../decisions/serving-connections-together.md), without pipelines. | Reading ahead of the beat (`bf21d12d`). [io_uring](one-request-at-a-time.md#the-floor) (`7988796f`). Longer pauses. |
| Applying | [Followers apply sorted backlogs off the reactor](../decisions/followers-backlog.md), in which [later writes replace earlier ones](../decisions/keeping-a-write.md). | Two ways of loading ahead (`ecb13c1e`, `d4c6d5ac`). Leaders' backlogs were not built. |
| Checkpoints and merges | [Larger checkpoints, no index of a follower's orders, and cheaper collections](../decisions/keeping-a-write.md). [Rarer censuses](orders-beside-kvrocks.md#what-changed). | A matcher in strides (`9c7f0c8b`), hurried checkpoints (`6f47ffd0`) and a table for Huffman's codes (`4b3bc13b`). [One member building the files](../decisions/saving.md#who-saves) was bounded at 5%, and not built. |
| The log and the note | [The log's thread writes the note](../decisions/note-on-the-logs-thread.md). | Not awaiting the note was refused, as a promise rests on it. |
| TCP and UDP | [One call for a frame's datagrams](../decisions/cost-of-a-frame.md). Part of that row's gain is the emulated network's. [Patient messages](../decisions/patient-messages.md). [Recycled buffers](../decisions/recycled-buffers.md). | [Repeats only for the partner](../decisions/cost-of-a-frame.md#why-far-regions-need-their-repeats) stall home writes. Far regions already had large, rare batches. |
| Raft, lanes, host and waking | [One round a beat, of four frames](../decisions/one-round-a-beat.md). [Leaders share a reactor](../decisions/reactors.md#leaders-stay-together). [Rests without the runtime's timers](../decisions/patient-messages.md#the-scheduler). | Commits ahead of clients (`222d1dc8`). Keeping a reactor on its thread (`3f9cca54`) showed nothing until a later trial. Heartbeats took 0.7%, so only [idle replicas'](../decisions/quiescence.md) were merged. |
| New pages | [They are provided ahead](../decisions/heap-pages-ahead.md), which moves the work off the reactors. | [More collections, and saving sooner](a-nodes-memory.md). |
| The p99s | [Short slices for the log's thread](../decisions/pinning.md#smaller-changes). | [Pinned reactors](../decisions/pinning.md) (`bfaa1fff`), and earlier splits. A US write needs up to 69.5 ms, and the slowest wait for cores. |

## Small changes

I looked for local gains in a profile at 150,000 on eight cores. Two functions have over 1% of it: loading ahead, at 3.1%, and copying, at 2.4%. No one path to either has 0.5%. Allocating is 2.3% in all, maps 1.2%, checksums 1.3% and clocks 1.3%, and only the log's checksum, at 0.9%, has a caller above 0.4%. So none of those was changed.

For whole builds, each region's three nodes ran three builds, in three runs that rotated them. The shop ran at 140,000 for 30 s, on eight crowded cores of an AMD EPYC. Figures are percent of the CPU of the unchanged build, over the three runs, without new pages and segments. They vary by about 1%.

| Build | CPU | Verdict |
|---|--:|---|
| A worker saves the note, as in v0.8.0 | 104.9 | That is [the change's](../decisions/note-on-the-logs-thread.md) gain by itself. |
| Without the compiler's profile | 102.2 | Likewise |
| 64 MiB of idle buffers in place of 16 | 100.6 | Dropped. With new pages it is 99.5. |
| The program is a copy of the linker's file | 102.7; 100.4 | [Its code now goes to huge pages](../decisions/build-and-pages.md#the-programs-code), which saves about 1%. |

These came earlier, and their unchanged build was such a copy, which flatters them by that much.

| Build | CPU | Verdict |
|---|--:|---|
| `GOAMD64=v3` | 98.8 | No gain. It would also exclude old processors. |
| A fresh profile of the shop, added to the compiler's | 98.7 | No gain, so the profile stays. |
| 64 MiB of idle buffers, with a 16th of `memory` allowed | 98.0 | I took this for a gain, until the control showed the same. |
| Without `8cf930e2` and `96578dbc`, which load ahead | 100.8 | So those gain 1 to 2%, if anything. |

Reading a client's socket also sends an acknowledgement, for 0.9% of the CPU on loopback. Delaying those would hold up clients that use Nagle's algorithm, so it was not tried.

## An idle cluster

Clusters of `homestead dev` ran side by side on those cores, twice, and were measured from 30 s after their start. v0.8.0 was built without its profile, and 0f80ce17, with it, took 0.37 to 0.38 in the first row.

| Twelve nodes | v0.8.0 | Now |
|---|--:|--:|
| Cores, in three spells of 20 s | 0.38, 0.38, 0.38 | 0.32, 0.32, 0.33 |
| Cores, in three spells of 80 s | 0.35, 0.35, 0.35 | 0.27, 0.25, 0.27 |
| A node's own memory, MiB | 72 | **82** |
| Pages of the program, which the processes share, MiB | 50 | 57 |

So it takes less CPU, and **10 MiB more memory for each node,** and its total stayed level for four minutes. That was not traced. The tables' pages that are prepared ahead may be 6 of them.
