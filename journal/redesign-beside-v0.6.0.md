# The redesigned node beside v0.6.0

[Reactors](reactors.md), tables off the heap and a shorter path for writes were each timed alone. This is all of them together.

Each pair of builds alternated on a 32-core AMD EPYC virtual machine with one disk, under one generator, with both sent straight to their leaders. The runs lasted 60 s, and did not wait for the preload to be saved. No answer was wrong. A star marks a run in which the hypervisor took over half a core on average.

## The reference at 1,100,000

With 300,000 users. Neither build passes.

| | Operations a core | Write p99, ms | Worst 10 s, ms | Read p99, ms | Writes refused |
|---|---|---|---|---|---|
| v0.6.0 | 65,700, 67,500, 70,300\* | 130, 353, ∞ | 198, 899, ∞ | 11.0, 9.4, 18.2 | None, none, 2.5% |
| 46feafbe | 89,600, 95,500, 95,300 | 103, 101, 213 | 209, 181, 406 | 4.9, 4.6, 4.8 | None |

A core does 1.4 times the work, where the aim is 1.8. The nodes now leave half of their cores idle, so the processor no longer sets the tail. The disk probably does: both builds wrote 380 to 430 MB/s to it, or about 4 kB a write, and a sync's p99 was 13 to 38 ms. [The bytes are accounted for](bytes-on-disk.md) elsewhere.

## The shop at 400,000

With 100,000 users, and writes tripled for the second half. Neither build passes.

| | Operations a core | Write p99 before the burst, ms | Writes refused | A sync's p99, ms |
|---|---|---|---|---|
| v0.6.0 | 26,500\*, 27,900\*, 32,500\* | 111, 89, ∞ | 12%, 2.2%, 32% | 29, 26, 57 |
| 5fc61bd3 | 36,400\*, 36,700, 33,600\* | 82, 76, 101 | 18%, 11%, 26% | 38, 40, 72 |

The new build's calm run refused five times as much as the old build's calmest, so we feared that the burst had got worse. **The cause is the shared disk.** With the folders in memory, in runs of 50 s, the new build's write p99s were 78.7, 78.1 and 79.5 ms, against v0.6.0's 621, 89 and ∞. That disk [drops to half its speed](bytes-on-disk.md#what-the-disk-does) at a moment that differs from run to run, and that moment decides how much is refused.

## A higher limit for splitting a reactor

Splitting at 92% instead of 80% was tried at 1,400,000, in three runs of 20 s each. It took 13.9, 13.4 and 14.0 cores, against 14.6, 14.8 and 13.5. The hypervisor took 1 to 9 cores in those runs, so they show nothing, and the limit stays.

## The shop again, with compressed entries and paced merges

The same command, alternately, on another such machine. It still does not pass, but it no longer refuses more than v0.6.0.

| | Operations a core | Writes refused | Read p99, ms |
|---|---|---|---|
| v0.6.0 | 28,400\*, 28,500, 28,500 | 31%, 22%, 12% | ∞, 148, 34 |
| c747e07f | 38,100\*, 40,900, 40,100 | 18%, 15%, 6.2% | 199, 89, 66 |

## The reference again

A later build ran at 1,100,000. In v0.6.0's first and last runs, the hypervisor took 0.6 and 3.4 cores.

| Release | Write p99, ms | In the worst 10 s | Read p99, ms | Operations per core-second | Cores |
|---|---|---|---|---|---|
| That build | 79.5, 77.8, **120** | **83.4**, 80.0, **243** | 8.1, 7.3, **10.3** | 118,200, 109,000, 107,300 | 9.3, 10.1, 10.3 |
| v0.6.0 | **102**, 78.4, **304** | **136**, **83.3**, **547** | **16.9**, 5.3, **20.3** | 62,100, 64,500, 69,100 | 17.7, 17.0, 15.9 |

## The release

[The manual's figures](../docs/performance.md#the-reference-workload) beside v0.6.0 are of `abb99323`. By the medians, a core does 1.75 times v0.6.0's work at 1,100,000, just short of the aim of 1.8. The aims of a write p99 of 70 ms and of twice the passing rate are missed: each build passed one run in three. In all six runs, the write p99 rose with a sync's p99, which was 5.1, 7.5 and 6.0 ms for the release and 14.5, 8.9 and 4.8 for v0.6.0.

The shop refused more writes than v0.6.0 in each of three pairs, where `c747e07f` had refused fewer. The release wrote 657, 552 and 570 MB/s to the disk, and v0.6.0 wrote 708, 701 and 655. Checkpoints' pacing had changed in between, but the ranges overlap, and the two later builds did not run beside each other. So a regression is neither shown nor ruled out.

## The release beside Valkey

These are the medians of [the manual's runs](../docs/performance.md#beside-valkey), of `99b6c007`. The aim of more work for each core than Valkey is missed. Against Valkey the generator itself was 23 to 52 ms late at p99, and we did not find why. `go run -C tools/compare . -table ../../journal/redesign-beside-v0.6.0.md -plot ../../docs/comparison.svg` draws the README's plot from this table.

| Store | Operations/s | Write p99, ms | Read p99, ms | Refused | Wrong | Server cores | Operations per core-second | Passes |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Homestead | 400000 | 74.6 | 5.9 | 0 | 0 | 7.6 | 52614 | 3 of 3 |
| Homestead | 1100000 | 76.7 | 5.5 | 0 | 0 | 11.5 | 95438 | 2 of 3 |
| Homestead | 1650000 | 102.7 | 13.8 | 0 | 0 | 15.4 | 107421 | no |
| Valkey | 400000 | 99.9 | 32.8 | 0 | 0 | 4.5 | 89534 | no |
| Valkey | 1100000 | 190.5 | 1278.0 | 85810 | 0 | 5.9 | 186238 | no |
