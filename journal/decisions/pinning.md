# What the slowest writes wait for, and why reactors are not pinned

**Decision.** Reactors are not pinned to cores. That was built (`bfaa1fff`), lost, and was taken out. The log's thread asks for short slices, and a reactor renews its own with the runtime.

## The problem

In the shop's burst, writes had p99s of 82 to 98 ms against a target of 75. The suspects were reactors that part late, long passes of applying, the collector, and syncs that carry bytes which nobody awaits.

A trial build logged every pass with its thread's time on a core and in the kernel's run queue. This is a US node in the burst, on a quiet 32-vCPU AMD EPYC virtual machine. The nodes used 10 of their 29 cores.

| Passes that ended over 2 ms after they were due | A second | ms a second |
|---|--:|--:|
| **Mostly in the run queue** | 23.0 | 73.6 |
| Mostly at work, and in no one piece | 9.2 | 25.0 |
| The runtime moved the reactor to another thread | 1.4 | 4.3 |
| The same, during a collection | 0.4 | 1.4 |
| One tick, or one pass over the clients | 0.3 | 0.9 |

So the kernel woke threads on busy cores while two thirds were idle. On another machine of that kind, every core was 25 to 60% busy. **These kernels boot with `sched_vcpu_pack`, which may pack threads on purpose, so the gain may be particular to them.** Twelve nodes on one host also wake each other through loopback, which separate machines do not. An Intel machine with the same kernel showed far less of it, until its cores ran short.

The rise from 82 to about 90 ms did not come back: two machines had 83 and 87 in the worst 10 s, the second with cores a fifth slower. The first run on a new machine is far worse, as its host has yet to provide the pages.

## The roofline

A US write needs 60 ms for the trip, up to 4 for its beat, 2 for the hop, 0.6 and its bytes for the two syncs, up to 1.5 for jitter on the way back, and up to 1 in the generator. That is 69.5 at worst, and leaves 5.5 ms for five turns of reactors and their waits. Six nodes that hardly waited for cores, with reactors 60% busy, had a p99 of 72.3.

## Options

Each run changed its settings at random every 250 ms. The figures are medians of the spells' p99s in the burst, on the slower machine. The trial pinned each reactor to a fixed core, and left other threads free to use that.

| | Write p99, ms | Read p99 | Cores | Long waits for a core, ms a second |
|---|--:|--:|--:|--:|
| As it was | 82.7 | 7.1 | 11.6 | 87 |
| **Reactors pinned** | 78.6 | 5.5 | 11.4 | 41 |
| In another run: as it was | 82.9 | 6.9 | 10.9 | 98 |
| Each node confined to two or three cores | 76.8 | 5.3 | 10.4 | 19 |
| The same, with short slices for the log and `SCHED_BATCH` for all else but reactors | 76.2 | 4.7 | 10.5 | 19 |

Confining nodes is best, and is what separate machines do. But `bench` would have to do it, which changes the measure and helps no real node. It also caps a busy region's nodes. [More reactors](reactors.md#waiting-is-not-working) gained as much as pins, for a tenth more CPU.

On `tripled.json`, with 72% of the cores in use, the trial's pins gained nothing.

## Why pins lost

The real version also kept the process's other threads off the pinned cores, and had a judge, which kept pins only if threads then waited less. It ran in turn with the same build without pins, for 40 s each, on a third such machine. Both had the smaller changes below, and recycled frames. A star marks a run in which the hypervisor took over a core, and whose pages were probably new.

| | The burst's write p99, ms: median of spells; worst 10 s | Read p99, likewise | Operations a core |
|---|--:|--:|--:|
| Pins | 82.9*; 89.5* | 8.2*; 11.0* | 46,200* |
| **None** | 75.0; 81.2 | 4.7; 6.7 | 53,700 |
| Pins | 76.3; 80.9 | 5.6; 7.6 | 56,300 |
| **None** | 74.4; 79.6 | 4.3; 5.7 | 56,900 |

I had committed it on the trial's figures, which were of a slower machine whose nodes had split. Here no node had, and pins were about 1 ms worse even before the burst. The judge kept them all the same: its measure includes each wake-up's ordinary delay, which hides the long waits. Why they lost was not traced.

Without pins, most seconds of the burst had 74 to 76 ms. **The worst 10 s are set by two or three single seconds, in which the generator itself sent 9 to 33 ms late.** It opens connections as the burst begins, so it now grows [its table of descriptors](../bugs/load/table-of-descriptors-grows.md) too. Whether that was the cause has not been measured.

## How pins were kept safe

- **It can do harm.** On the Intel machine, where threads waited for 0.5% of their time, forced pins took the p99 from 76.2 to 77.9 ms. Hence the trial, and none below 5%. A trial may still pass by chance.
- **A pinned thread cannot escape an intruder.** So the pins end once threads wait twice as long as they did, or the machine is 75% taken. Busy loops at niceness 0, −10 and −20 were pinned to a reactor's core eight times, on a crowded host. It was freed after 0.8 to 0.9 s, and once 2.6. No request was refused.
- Processes on one host claim their cores through abstract sockets. Containers do not see each other's claims, so the core is drawn at random.
- Half of a process's cores stay shared. The main thread is never confined, so `taskset` and cpusets still decide which those are.
- The reactor is not locked to its thread, as the runtime forbids a coroutine to leave a locked one. The pin follows it, which costs a migration.

## Smaller changes

| Change | Gain by itself | Cost |
|---|---|---|
| Slices of 0.1 ms for the log's thread | Its wake-ups' p99 fell from 1.2 to 0.3 ms, and a sync's median from 1.7 to 1.5. The writes' p99 did not move. | It preempts others more often. |
| The reactor renews its slice every 6 ms | With 4 ms, it changed threads 4 times a second in place of 16. Six nodes took 6.36 cores against 6.52, with a p99 of 76.6 ms against 77.6. [Earlier trials](one-round-a-beat.md#what-failed) had shown no gain. | Goroutines that wait on its processor get their turn sooner. |
| [The table of descriptors](../bugs/load/table-of-descriptors-grows.md) is grown at the start | A stall of 30 ms at each doubling. | 256 KiB |

## What failed

These were switches in a trial build, and none was committed.

| Idea | Result |
|---|---|
| Short slices for reactors too, with all other threads at niceness 10 | 78.6 ms against 79.7. Reactors were preempted more, and looked a fifth busier. A thread cannot take its niceness back without privilege. |
| Run a beat's writes, look for the partner's batch again, and only then propose | 2 to 4% fewer syncs. The p99 moved by −0.9, −0.4, −0.1 and +0.4 ms in four runs. |
| Batches of 32 KiB for the third member, or of 24 KiB for far regions | 77.5 against 76.2; and 80.6 against 80.8. |
| Sync what nobody awaits between rounds | 31% more syncs, 2% more CPU, and 77.4 against 76.8. |
| Send an acknowledgement ahead of the third member's batch | 77.3 against 77.1. |
| Apply, or serve clients, for 0.12 ms at a time | 77.4 against 76.8; and 76.9 against 77.1. |

## What rounds cost

Twelve nodes that keep beats for 5,400 writes a second take 1.9 cores, and the shop's first phase takes 6.0 at 300,000 and 7.4 at 400,000. So the fixed part is under two cores, and not the four that had been supposed. Of 32,000 context switches a second in a burst, these were the causes, under `perf` on 13 cores:

| | A second | Floor |
|---|--:|---|
| Reactors' sleeps | 7,600 | Four for each of 2,100 rounds |
| The log's thread | 5,800 | Three for each sync |
| The runtime's monitor | 6,100 | 1,200. Each long system call has it poll some sixty times. |
| The runtime's other threads | 6,200 | About 1,000 |
| Checkpoints' rests and writes | 1,900 | |
| Preempted | 4,100 | |

Only the runtime's rows are far from their floors, and together they took about 3% of the CPU. **So twice the work a core is not to be had from rounds,** unless beats are wider, which the 75 ms forbid.
