# What a frame costs

**Decision.** Read a frame's datagrams in one call, and keep overload from multiplying the frames. Keep repeating to far regions, and keep their batches as they are.

## Problem

In the burst of `shop.json`, TCP between nodes took 15 µs of a write's 131, and repeats over UDP 14. The floors were put at 2 and 1.5. The guess was that far regions get many small batches, and repeats that nobody waits for.

All figures here are from a crowded 32-core virtual machine, without TLS. Its waits varied tenfold between runs, so they are counts and shares of profiles.

## What is sent

Counters in the transport and the host, at 30,000 operations a second on four cores, in the burst. The cluster made 2,400 syncs a second, against 3,400 at 400,000.

| Frames | A second | Mean size | Repeated |
|---|--:|--:|---|
| Entries and answers inside a region | 7,700 | 4.6 kB | No |
| To the partner | 4,100 | 1.2 kB | Nearly all |
| To the two far regions | 790 | 11 kB | Nearly all |
| Heartbeats and beacons | 1,400 | 0.3 kB | Those between regions |

- **Far regions already get large, rare batches:** 6% of the frames, with their acknowledgements. A batch goes with each beacon, or at 64 KiB, and shares a Raft entry with the round that the cell makes for its own lane.
- **There are no eight idle copies.** Every cell is the home of one lane and the partner of another, so it makes every round anyway.
- A partner gets two frames a round: the entries, and word of their commit, which the acknowledgement shares. [The safe form of early shipping](early-shipping.md) needs both.

## What was changed

### One call for a frame's datagrams

With `UDP_GRO`, a run of datagrams comes in one read. On one host the kernel then never cuts the run apart, which was most of the sender's cost too. Between machines the sender's card or kernel still has to, so the gain there is smaller, and was not measured.

| Share of all CPU, in the shop | Before | After |
|---|--:|--:|
| Sending repeats | 5.3% | 2.2% |
| Reading them | 2.9% | 1.3% |

Those runs were at 400,000 and 250,000. In `BenchmarkLossyLink`, a frame of 20 kB went from 320 to 245 µs at both ends together, and one of 200 bytes hardly changed.

Shards are also cut from the frame itself, without a copy. That took 100 kB from 35 to 25 µs, and shows for no small frame.

### The emulated network's own cost

This is no gain for the product. An emulated repeat woke its receiver when it was sent, when it was due, and when the stream's copy was due. Now the UDP socket is muted while repeats flow, a datagram that is due after its frame is dropped unopened, and a frame that its repeat has brought wakes nobody. Every packet's fate and time are drawn as before.

Rebuilding frames fell from 1.2% of the CPU to 0.5%. In the benchmark, small frames cause 1.75 sleeps each instead of 2.25, of which one is the sender's. Whole clusters' context switches showed no change above the noise, idle or busy.

With all three changes, repeats took 5.7 µs a write against 11.4, in one pair of runs at 400,000. Sending them was 3.2% of the CPU there, so the table flatters it.

### Overload multiplied the frames

Once commits were late, far regions got more frames than partners: 1,475 a second against 1,142. [A second region that confirms an entry first](bad-links-and-slow-partners.md#a-slow-partner-was-worse-than-a-dead-one) gets every entry at once for 5 s. Where all nodes stall, it soon does so by chance. That caused 71% of the urgent batches to far regions, and each costs its receiver a round.

Now that ends as soon as the second region is overdue itself. In the simulation every node paused for up to 90 ms, five times a second, for 8 s:

| Three seeds | Frames to the second region | Write p99, ms |
|---|---|---|
| Before | 2,245, 2,251, 2,055 | 176, 154, 152 |
| After | 741, 466, 805 | 161, 153, 156 |

A late round also put small records into one Raft entry of over 256 KiB. For 1.5 s that leader's appends then took the connection for large frames, with a copy and another thread at each end. That was a third to two thirds of the bytes inside a region. Now only a large record makes a large entry. Its gain was not timed by itself: an overloaded run afterwards still copied frames for 0.5% of its CPU, as a late batch can be large alone.

### Other workloads

One run of each, at 100,000 operations a second with 30,000 users, for 10 s. The later build also has PGO and [fewer rounds](rounds.md), so this shows only that nothing much was lost. No answer was wrong, and none refused.

| p99, ms: before; after | Home writes | Travellers' writes | Reads |
|---|---|---|---|
| `new-users.json` | 90; 82 | 161; 151 | 8.0; 6.8 |
| `trips.json` | 83; 81 | 195; 195 | 8.2; 6.8 |
| `loss.json` | 79; 80 | 192; 194 | 5.5; 7.2 |

## Why far regions need their repeats

Repeating only to the partner had made the p99 worse. A partner accepts an entry only once it holds the handoff that the entry names, and the lane's later entries wait behind it. That handoff often comes over a far link, behind all of its lane's earlier entries. So one lost packet there stops **every home write** of another lane.

With 0.5% loss and 30% of users travelling, at 10,000 operations a second:

| Repeats go to | A partner's lane waited for a handoff, in 4 s | Travellers' write p99; p99.9, ms |
|---|---|---|
| All regions | Never | 163; 215 |
| The partner | Three times, for 79 ms on average | 187; 344 |

Nor can a sender repeat only what someone waits for, as it learns that too late. At full rate, a far connection carries a handoff or a forwarded write over ten times a second, and TCP needs 90 to 230 ms to replace a packet. So nearly every byte is ahead of one that is waited for.

## Not built

Gains are estimates from the profiles.

| Idea | Gain | Why not |
|---|--:|---|
| Send a frame over UDP alone, and over TCP only if that is lost | 3 to 4%, and half the bytes on lossy links | TCP paces the sender, and its counts show loss and congestion. All that would be ours to write, and only real networks could test it. |
| Write TCP's copies in batches while repeats arrive | 1.5% | It needs word that they do, and every frame would be rebuilt from shards. |
| Leave far regions' acknowledgements to their beacons | 0.6% | A quiet lane whose partner has just died would wait up to 100 ms more. |
| Rarer batches for far regions | Under 1% | Each holds up its receiver's round for longer, and sessions wait for them. |
| Write a frame without copying it to the socket's buffer | 0.4% | Only without TLS. |
| Less parity where loss is low | 0.3% | One more estimate that could be wrong. |

What is left of TCP is mostly the kernel's: of a send's 4.3%, 3.7 are in the system call. The floor of 2 µs allowed for 20,000 frames a second, but not for their 5.4 kB a write. With TLS, AES takes half of a 40 kB frame's 41 µs, and copies in Go a tenth.

## A write's own path

From the router to the lane's entry, a write takes about 9 µs, and ending it 0.8. It allocates nothing by itself. All copies of its value take 0.5 µs. The rest is flat, and mostly waits for memory: 3.3 µs for the command, 1.4 for loading ahead, 0.8 for its effects, and 0.9 for looking up its header twice.

One waste was found. Every write read the clock three times, to list the regions that could stand in for one with a full disk. That was 0.2 µs.
