# Runaway scripts passed their limits, and held up their neighbours

## One script

These were found by reading. Each has a test in `internal/redis/script`.

| Fault | How far it went | Fix |
|---|---|---|
| Every 32nd operator of the source had a check, so a branch that is never taken could hold them all. | No check in 264 comparisons, and as many more as fit in the source | The meter counts along paths. A check in a branch does not count for the path that jumps over it. |
| A loop was checked once in 16 turns, whatever a turn cost. | 6 checks in 2,100 operators | A turn costs its operators, with those of its condition. |
| Calls such as `tonumber` of 8 MiB have no operator. | As many as fit in the source | Every run has a timer, which the interpreter looks at before each call. |
| Every third `..` was split, so those inside brackets could take all the splits from a long chain. | 368 MiB in one allocation, from a string of 4 MiB | Each bracket counts by itself, and every second is split. |
| `struct.unpack` and `cmsgpack.unpack` returned parts of their input, and the heap counts only the part. | 4 KB of strings kept 41 MiB alive. | They copy. |
| The cache counted only sources. | 2.5 MB of sources held 66 MiB. | The interpreter weighs the compiled code. Long sources are compiled one at a time. |

With all of them a scripted checkout takes 12.2 µs in the runner, against 11.4 in an earlier run.

## Many scripts

A node runs two to eight expensive calls at once. Each could be a script with 32 MiB and a string of four times that, and each could keep its turn for 500 ms while ordinary expensive calls waited.

Charging every expensive script its worst case to the budget for buffers was not built. One would exhaust the least budget, and every neighbour's request of over 32 KiB would be refused. Nor can the charge follow the heap, which the interpreter measures only by walking it.

So a run starts with 4 MiB. One that needs more is undone, and starts again in the process's one large heap, which is charged to the budget. A run of over 20 ms needs a place too, and there are half as many of those as there are turns. A script that gets no place goes back to the line of expensive calls. It is then remembered, and is not run again until a place is free.

Twelve nodes had `memory = "128MiB"` and four processors each, on eight cores of a busy host. 24 clients sent one script without pause, each to its own partition. 18 others each did a read, a write and a script of 200 reads in turn, for 5 s. A p99 rests on at most seven samples. After the change, `RLIMIT_DATA` kept each node from mapping over 16 MiB more than it had at the start. No script wrote anything.

| The runaways | Before: p99 of read, write, script, ms | Largest node so far, MiB | After | Largest node so far, MiB |
|---|---|--:|---|--:|
| None | 16, 66, 68 | 57 | 24, 79, 80 | 62 |
| Loop | 27, 72, 1,470 and refusals | 62 | 35, 81, 122 | 68 |
| Recurse | 23, 69, 1,471 and refusals | 63 | 23, 85, 119 | 70 |
| Match a pathological pattern | 19, 508, 1,472 and refusals | 63 | 28, 106, 106 | 71 |
| Allocate tables | 45, 100, 1,133 | 201 | 38, 240, 232 | 143 |
| Quadruple a string | 198, 264, 232 | 414 | 89, 161, 152 | 242 |
| Join four strings of 31 MiB | 1,414, 1,761, 1,865 and `UNKNOWN`s | 680 | 110, 153, 202 | 347 |

Without remembering the scripts that were turned away, and with a wait of 10 ms for a place, the neighbours' scripts had a p99 of 441 ms beside the loops.

Those that allocate were still felt, as they made garbage without pause. So the large heap now stays unused for 400 ms after a script has passed its limit. That was run alone, where the p99s without runaways were 23, 75 and 77 ms.

| The runaways | p99 of read, write, script, ms | Largest node so far, MiB |
|---|---|--:|
| Allocate tables | 25, 130, 311 | 132 |
| Quadruple a string | 32, 88, 98 | 176 |
| Join four strings of 31 MiB | 32, 195, 208 | 310 |

Reads are now close to unharmed. The slowest writes still take up to 2.6 times as long, and the cause of that was not found.

## A rest for a script that keeps running away

`BenchmarkRunaways` has six connections repeat one endless script, beside 96 that read and write, on eight cores. Each run that allocates set off two collections, whose pauses reached 11 ms. So a script that meets a limit twice within 8 s now gets no long time or large heap for 4 s. Its short calls go on. A longer rest for the large heap itself would also refuse every other script that needs it.

At first the rest held everywhere. So one user whose data made a shared script overrun kept every other user's long runs of it refused. Two overruns in one partition now rest only that one. So do overruns in two, if the script has ever finished on that node: `TestTwoUsersOverrunsRestNobodyElseIfTheScriptCanFinish`. The table is from before that change.

| Neighbours' p99 of reads and writes, ms | Before | After |
|---|--:|--:|
| No script | 1.4, 65.9 | 1.4 to 2.9, 68.4 to 69.5 |
| A loop | 2.2, 67.5 | 3.4, 69.6 |
| Recursion | 3.0, 68.3 | 1.8, 67.4 |
| Tables | 4.0, 69.8 | 2.0, 66.8 |
| A string | 9.5, 92.8 | 1.5, 66.4 |

Each is one run, of 5,700 or 9,000 samples. A client that varies its script's text gets the first column, which `TestARunawayRestsWhateverItsText` shows. Resting the partition instead would also refuse the scripts that clear its backlog, and a client can vary that too.
