# Lua scripts

## The problem

Of twelve uses of stock libraries, only two session stores worked. Locks could be taken and never released. All the rest need `EVAL`.

A script runs on the goroutine that also keeps a node's leases, and comes from any user. So the interpreter must give Lua 5.1's answers, and must be stoppable within bounds of time and memory.

## Which interpreter

Both candidates in pure Go got the same probes, under a context of 100 ms.

| Probe | gopher-lua 1.1.2 | lunar 0.1.3, with a heap of 32 MiB |
|---|---|---|
| `local a, b = 1, 2; a, b = b, a` | 2, 2 | 2, 1 |
| A closure's upvalue, after `pcall` has caught an error | Cut off from its local | Right |
| `'010' + 0`, `tonumber('1e3')` | 8, nil | 10, 1000 |
| `0.1 + 0.2 .. ''` | 17 digits | `0.3` |
| `table.concat` of 3,000 strings | Overflows | Right |
| `t[60000000] = 1` | 11.7 s and 4.7 GB, in one instruction | Nothing |
| A pattern with eight `a*` | 26 s and 5.4 GB | Stopped at 100 ms |
| Doubling a string 29 times | 1 GB | Stopped at 64 MB |
| A loop that joins two strings of 8 MiB | | Stopped after 888 ms |
| `string.rep('x', 2^29)` | | 1.3 s and 512 MB |
| A new interpreter | 65 µs | 119 µs |

The first guess was gopher-lua, as the best known. Mending it would have meant rewriting every assignment, concatenation and `pcall` in the syntax tree, and replacing its libraries. An evaluator of our own over its parser was the other option, and was dropped as a thousand lines that a library should own. Neither was built.

lunar is young, but its authors run the official 5.1 suite on it. A panic inside it fails only the script. The differential test found one fault in it: five string functions reject an explicit `nil` for an optional position. The prelude fills those in. Each probe of a wrong answer above is a line of `test/differential/testdata/scripts.txt`.

## Stopping a script

lunar stops only by a context, which it looks at once in 256 turns of a loop. A timer does not suit the brief run: on a busy machine it fires when the scheduler next gets a turn, which can be 10 ms later. So `meter.go` adds checks to the source, and the prelude guards each function that can allocate much in one call. A pattern's worst case is estimated first. One that might be long is never run briefly. A timer is the backstop, for time spent in the libraries.

Counting instructions would have kept the core free of clocks, but one instruction can compare 8 MiB. So the limit is time. It decides only where a script runs and whether it is stopped, and replicas copy effects. The price is that the simulation cannot replay a script exactly, and so runs none.

| Loop of 100,000 additions | Time | Valkey |
|---|---|---|
| The clock is read in every turn | 9.8 ms | 0.8 ms |
| In one turn of 16, unless the loop joins strings | 3.0 ms | 0.9 ms |

The first checks could be jumped over: see [bug-runaway-scripts.md](../bugs/scripts/runaway-scripts.md).

## Nothing passes between scripts

A new interpreter for each call would cost ten checkouts. So interpreters are pooled, and scripts see only empty tables that read through to the libraries. `TestNoSharedTableCanBeChanged` walks all that a script can reach.

## Tables never cross to Go

In lunar, a table that Go has held stays alive until Go's own collector next runs, which on a large heap is seldom. A script that read and dropped many replies would have passed its limit by chance. So tables cross as a series of scalars, and the prelude builds and walks them.

| 100,000 members | One call for each scalar | Flat arrays and pairs at once | Valkey |
|---|---|---|---|
| Returning an `LRANGE` of a tenth | 17 ms | 11 ms | 3 ms |
| `cmsgpack`, there and back | 100 ms | 68 ms | 10 ms |

cjson and cmsgpack are written here, as Go's JSON mends bytes that are not UTF-8, and scripts store and compare these exact encodings.

## The source goes with each call

A home that kept scripts by SHA would need them replicated, or a second trip to fetch one. Sending the source needs neither, and leaves `NOSCRIPT` to the client's own node. The cost is bytes: BullMQ's largest script has nearly 40 KB.

## Cost

A checkout takes 11.4 µs in the runner as a script, and 1.6 µs as `HS.DO` (`BenchmarkScriptedCheckout`). Only the home runs it, and twelve replicas store it. Over a whole cluster on three busy cores, in three alternating runs of 30,000 checkouts with `ONCE`, it took 295, 250 and 286 µs of CPU, against 222, 211 and 232.

One BullMQ queue finishes about 600 jobs a second, and Valkey 5,700. The guess was that its scripts are too long for a brief run, but 92% of them fit: `moveToFinished` takes 93 steps and 170 µs. The next suspect was its 40 KB of source, which each window counts. With the source left out of that count it finished 685 a second against 659, so that was wrong too. In a profile of the leader, finding the source in the cache took 1%. The queue's scripts run one after another, at about 0.35 ms of the interpreter and its commands for each job, on three cores that twelve nodes and the clients share.

The reference workload at 30,000 operations a second, in alternating runs on eight cores of a busy host, did 14,548, 14,373 and 12,630 operations for each core-second before scripts, streams and blocking reads, and 16,359, 13,122 and 13,252 with them. Any difference is within the noise.

## Neighbours of a runaway

Two clients sent one script without pause, to twelve nodes with `memory = "128MiB"` on eight cores. Six others read and wrote their own keys for 8 s, about 750 times in all, so each p99 rests on eight samples. Every script was stopped within 0.6 s and wrote nothing.

| The script | Read p99, ms | Write p99, ms | Largest node so far, MiB |
|---|--:|--:|--:|
| None | 2.1 | 68 | 62 |
| Loops | 3.0 | 72 | 65 |
| Recurses | 3.2 | 71 | 66 |
| Allocates tables | 7.9 | 75 | 166 |
| Quadruples a string | 6.8 | 79 | 355 |
| Matches a pathological pattern | 1.8 | 65 | 355 |

Those that allocate are felt, probably through Go's collector. Two runaways were too few: [bug-runaway-scripts.md](../bugs/scripts/runaway-scripts.md) has 24, and what they changed.

## BullMQ with many jobs in flight

One queue, with twelve nodes and the clients on three cores. At 200 jobs in flight the round trip is the limit. At 600 the queue collapsed.

| With 600 in flight | Added a second | Finished a second | Refusals |
|---|--:|--:|--:|
| Before, two runs | 2,900, 3,800 | 340, 340 | 35,000, 49,000 |
| Long scripts travel compressed, two runs | 5,200, 5,500 | 350, 380 | 2,200, 1,000 |
| A brief script may also take 1,024 more steps, one run | 6,200 | 1,880 | 0 |

The size of the source, 26 to 40 KB in each call, was only half of the cause. With a long list of active jobs, each finishing script passed the brief run's 128 steps, and a partition runs only some 350 calls a second aside. A brief script already has 400 µs by the clock, so steps need only bound one command. In return each script now takes 16 of its transaction's steps, where one without commands took none.

Sending only the SHA would save more bytes. But a home that lacked the script would have to turn a call back from the middle of a pipeline.
