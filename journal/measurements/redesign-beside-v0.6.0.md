# The redesigned node beside v0.6.0

[Reactors](../decisions/reactors.md), tables off the heap and a shorter path for writes were each timed alone. This is all of them together.

Each pair of builds alternated on a 32-core AMD EPYC virtual machine with one disk, under one generator, with both sent straight to their leaders. The runs lasted 60 s, and did not wait for the preload to be saved. No answer was wrong. A star marks a run in which the hypervisor took over half a core on average.

## The reference at 1,100,000

With 300,000 users. Neither build passes.

| | Operations a core | Write p99, ms | Worst 10 s, ms | Read p99, ms | Writes refused |
|---|---|---|---|---|---|
| v0.6.0 | 65,700, 67,500, 70,300\* | 130, 353, ∞ | 198, 899, ∞ | 11.0, 9.4, 18.2 | None, none, 2.5% |
| 46feafbe | 89,600, 95,500, 95,300 | 103, 101, 213 | 209, 181, 406 | 4.9, 4.6, 4.8 | None |

A core does 1.4 times the work, where the aim is 1.8. The nodes now leave half of their cores idle, so the processor no longer sets the tail. The disk probably does: both builds wrote 380 to 430 MB/s to it, or about 4 kB a write, and a sync's p99 was 13 to 38 ms. [The bytes are accounted for](../decisions/bytes-on-disk.md) elsewhere.

## The shop at 400,000

With 100,000 users, and writes tripled for the second half. Neither build passes.

| | Operations a core | Write p99 before the burst, ms | Writes refused | A sync's p99, ms |
|---|---|---|---|---|
| v0.6.0 | 26,500\*, 27,900\*, 32,500\* | 111, 89, ∞ | 12%, 2.2%, 32% | 29, 26, 57 |
| 5fc61bd3 | 36,400\*, 36,700, 33,600\* | 82, 76, 101 | 18%, 11%, 26% | 38, 40, 72 |

The new build's calm run refused five times as much as the old build's calmest, so we feared that the burst had got worse. **The cause is the shared disk.** With the folders in memory, in runs of 50 s, the new build's write p99s were 78.7, 78.1 and 79.5 ms, against v0.6.0's 621, 89 and ∞. That disk [drops to half its speed](../decisions/bytes-on-disk.md#what-the-disk-does) at a moment that differs from run to run, and that moment decides how much is refused.

## A higher limit for splitting a reactor

Splitting at 92% instead of 80% was tried at 1,400,000, in three runs of 20 s each. It took 13.9, 13.4 and 14.0 cores, against 14.6, 14.8 and 13.5. The hypervisor took 1 to 9 cores in those runs, so they show nothing, and the limit stays.

## The shop again, with compressed entries and paced merges

The same command, alternately, on another such machine. It still does not pass, but it no longer refuses more than v0.6.0.

| | Operations a core | Writes refused | Read p99, ms |
|---|---|---|---|
| v0.6.0 | 28,400\*, 28,500, 28,500 | 31%, 22%, 12% | ∞, 148, 34 |
| c747e07f | 38,100\*, 40,900, 40,100 | 18%, 15%, 6.2% | 199, 89, 66 |
