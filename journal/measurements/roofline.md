# The roofline of the write path

What the hardware allows, where Homestead stands against it, and what each change gained by itself. Unless a row says otherwise, figures are for twelve nodes on one 32-vCPU AMD EPYC virtual machine with one disk, and the reference workload at 400,000 operations a second, of which 36,000 are writes.

## Unit costs

| Step | Cost |
|---|--:|
| A system call | 0.23 µs |
| Sending and receiving 64 B, or 32 KiB, over loopback | 8.5, or 10.6 µs |
| Waking a thread, by a timer or a send | 21 to 25 µs of CPU |
| A direct append and sync of 4 to 64 KiB | 105 to 150 µs of CPU |
| Its wait, alone or with twelve in step | 0.3 or 0.7 ms |
| A miss to memory, alone or overlapped | 191 or 30 ns |
| CRC-32C; AES-GCM | 0.04; 0.23 ns a byte |

A wake-up costs as much as a hundred system calls. So the floor at this rate is mostly waking, and the number of rounds matters more than the number of writes in them.

## Limits

The *skeleton* is a throwaway cluster that does only what cannot be avoided: it parses, batches, syncs four copies, and logs and applies in twelve. It has no Raft, leases or checkpoints.

| Limit | Floor | Skeleton | v0.4.0 | Now |
|---|--:|--:|--:|--:|
| Write p99, ms | 60, a commit and a beat | 63.5 to 66.3 | 81 | 72.7 |
| A commit, mean, ms | One sync and two hops | 0.9 | 3.3 | 2.3 |
| Cores | 1.9 | 2.4 | 8.8 | 6.7 |
| Cores at 1,100,000 | 2.5 | 3.3 | 17.0 | 15.1 |
| Cores when idle | | | 0.31 to 0.34 | 0.26 to 0.41 |
| Bytes between nodes, a write | 1,650 | 1,660 | 2,920 | 2,370 |
| Bytes to disk, a write | 1,800 | 1,990 | 5,780 | 5,070 |
| Bytes allocated, a write | 0 | | 16,000 | 12,950 |
| Syncs, a write | Four a batch | 0.09 | 0.10 | 0.08 |
| Writes of 8 cores over those of 4 | 2 | | 1.07 | [No better](../decisions/threads.md#measurements) |

"Now" has the medians of [the manual's runs](../../docs/reference/performance.md#the-reference-workload), but for the commit and the last row. The v0.4.0 column was measured earlier. Beside those runs, v0.4.0 had a p99 of 79.2 ms, 8.0 and 15.7 cores, and 3,410, 6,430 and 18,100 bytes.

`homestead bench` prints all of these but the last, and [each stage of the wait](../../docs/contributing/metrics.md#a-writes-stages).

## Each change by itself

| Change | Measured with | Before | After | Entry |
|---|---|---|---|---|
| Patches in place of whole values | Bytes between nodes, a write | 3,397 | 2,367 | [Patches](../decisions/patches.md) |
| One buffer for proposals | Bytes allocated, a write of `sale.json` | 26,055 | 24,275 | [Patches](../decisions/patches.md) |
| Followers count patches at their own size | Checkpoints' share of CPU, on `sale.json` | 20.0% | 18.2% | [Patches](../decisions/patches.md) |
| Huge pages under the heap | Operations a core-second | 50,300 | 53,800 | [Build and pages](../decisions/build-and-pages.md) |
| Ship beside the home's commit | Write p99, ms; noisy | 80.8 to 94.7 | 75.6 to 78.7 | [Early shipping](../decisions/early-shipping.md) |
| Plain reads, with huge pages | CPU under requests at 1,100,000, µs an operation | 3.2 to 3.7 | 2.0 to 2.4 | [Plain reads](../decisions/plain-reads.md) |
| Loading ahead, an integer sort and reused buffers in checkpoints | ns to save a write, in one replica | 2,070 | 1,430 | [Saving](../decisions/saving.md) |
| Matching history only where it pays | µs for an order of random letters | 5.8 | 2.9 | [Saving](../decisions/saving.md#compression) |
| Actors in place of the join | The reactor's busy share, on separate machines at 825,000 | 76% | 58% | [Threads](../decisions/threads.md#actors) |
| The same | Write p99 there, ms; one run each | 196 | 178 | [Threads](../decisions/threads.md#actors) |
| The grid, against proposing as a sync ends | Cores | 8.6 to 9.4 | 6.8 to 7.1 | [Rounds](../decisions/rounds.md#beats-from-each-pairs-slack) |
| Fewer timers | Context switches of an idle node, a second | 530 to 590 | 290 to 410 | [Threads](../decisions/threads.md#an-idle-node) |
| A profile-guided build | Operations a core-second | 61,200 | 62,100 | [Build and pages](../decisions/build-and-pages.md) |
