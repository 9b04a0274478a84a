# The shop, the reference and Valkey after the second round of speed work

All ran on 32-core virtual machines that did nothing else, in turns with 0f80ce17, which is v0.8.0 with emulated disks. [The manual](../../docs/reference/performance.md) has the shop's command, and [the release's figures](the-release.md) are later.

| `shop.json` at 400,000, 60 s | Operations a core | The baseline's | Write p99 in the worst 10 s, ms | Read p99 |
|---|---|---|---|---|
| e1c26b07 | 43,800, 45,300, 44,200 | 28,100, 36,200, 35,700 | 81.7, 81.7, 81.2 | 8.1, 8.2, 7.5 |
| a5038e87 | 51,600, 50,600, 49,200 | 28,100, 35,700, 36,000 | 82.7, 82.9, 82.8 | 9.5, 7.3, 7.5 |
| e7877c55 | 54,100, 52,800, 52,700 | 27,500, 33,700, 35,900 | 95.1, 97.5, 87.2 | 7.7, 15.6, 9.3 |
| c805b908 | 55,900, 58,100, 59,600 | 28,400, 35,700, 34,300 | 82.2, 77.0, 75.9 | 6.5, 6.9, 5.8 |

The last row is 1.69 times the baseline's median, and 1.63 times its best run. Two of its runs pass the workload's limit of 80 ms, and none the aims of 75 and 5. The first run of each build is its worst.

**At e7877c55 the burst's p99 had got worse as its CPU fell.** The hypervisor took almost nothing in the first and third runs of e7877c55, so noise does not explain them. It [did not clearly recur](../decisions/pinning.md), and its cause was never traced. On a faster host, one run of 30 s had 68,900 a core, with 74.7 and 3.9 ms in its worst 10 s. No baseline ran beside it.

| Other runs | Result |
|---|---|
| `new-users.json` at 400,000, three of 15 s | Home writes 76 to 78 ms in all, but 80 to 134 in some region and phase of each |
| `trips.json` at 400,000, three of 15 s | Home writes 83 to 91 ms, and reads 14 to 23 |
| `tripled.json` at 1,100,000, one of 20 s | Nothing refused. Writes 102 ms and reads 34, on 18.3 cores. The generator was 27 ms late. |
| The reference at 3,300,000, one of 15 s | 17% of the writes refused, on 19.4 cores beside the generator's 9.5 |
| The reference over 18,000 connections at 500,000, one of 20 s | Nothing refused. Writes 91 ms and reads 19, on 17 cores. |
