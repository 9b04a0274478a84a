# Cutting a flat profile

## Problem

After [the redesign](redesign-beside-v0.6.0.md) a core did 1.4 times what v0.6.0's did at 1,100,000 operations a second, where the aim is 1.8. At 2,200,000 the nodes refused writes while cores seemed to be idle.

Unless a section says otherwise, figures are from twelve nodes on a 32-vCPU AMD EPYC virtual machine, built without a profile, under the reference workload. No run gave a wrong answer.

## Where the time went

Percent of all samples, kernel included, from one `perf` profile each. The floors come from a skeleton that only parses, batches, syncs and applies.

| Part | 1,100,000 (12.7 cores) | 2,200,000 (18.3 cores) | At 1,100,000 | Floor |
|---|--:|--:|---|---|
| Clients: parsing, lookups, replies, sockets | 23.2 | 31.2 | 2.7 µs a request | 0.2, and 0.7 cores |
| Sleeping, waking, polling, the log's thread | 17.4 | 7.3 | 74,000 switches a second | |
| A write at its home | 14.5 | 20.0 | 18 µs, with reads of several keys | 5 |
| Applying | 13.4 | 18.7 | 1.4 µs a copy | 0.7, with saving |
| Checkpoints | 10.9 | 8.5 | 1.2 µs a copy | |
| Raft, lanes, the host and the log | 10.7 | 6.3 | 0.11 cores a node | 0.16, with peers and waking |
| Peers' sockets | 9.3 | 6.9 | 0.10 cores a node | |
| The collector | 0.6 | 1.1 | | |

No function of ours had over 3.2%. Allocating took 2.2%, spread over the rows.

**No cores were idle at 2,200,000.** The generator keeps one core for each of its workers and one more, which made twelve, and used 7.3 of them. So the nodes had twenty, and used 18.3 to 19.0. Their reactors' passes added up to 26 cores of elapsed time: they stood in line for cores.

**Rounds have little to give.** Counted by their messages, a cell's round is five frames: an append and its answer, an early batch, the note of its commit, and the partner's acknowledgement. Only the last two could share one, which would save a tenth of the frames and about 1% of the time.

## Waking

Runs on such a machine differ by more than most changes gain. So a trial build switched its settings every 5 s within one run, and the last 3 s of each spell were counted. Only the first reactor's way of sleeping needed runs of its own. These are cores at 1,100,000 with 200,000 users, from three runs of each kind. A star marks a run in which the hypervisor took over three cores. The p99s are the range of single seconds in the other runs.

| Setting | First reactor in the runtime's poller | In its own epoll set | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| Split at 80% busy | 12.8\*, 13.0\*, 12.3 | 12.5\*, 11.3, 12.8 | 4 to 17, mostly under 8 | 74 to 84, mostly under 77 |
| Split at 95% | 13.1\*, 12.6\*, 10.9 | 11.7\*, 10.4, 10.7 | 7 to 14 | 77 to 84 |
| and writes wait in the mailbox for their beat | 13.0\*, 12.7\*, 10.8 | 11.2\*, 10.3, 11.1 | 10 to 19 | 78 to 107 |
| and followers apply every 40 ms instead | 13.1\*, 12.8\*, 11.2 | 11.3\*, 10.4, 11.6 | 8 to 27 | 77 to 101 |
| and reactors pause for 250 µs instead | 12.4\*, 13.2\*, 11.5 | 11.1\*, 9.9, 10.4 | 6 to 12 | 75 to 84 |

- **One nearly full reactor saves 11%, and misses both limits on latency.** So the limit was not raised that far.
- **The first reactor now sleeps in its own epoll set.** Over all settings that took 12.4 cores to 11.1, and with the usual limit 12.7 to 12.2, though the hypervisor disturbed more runs of the first kind. An [earlier trial](../decisions/reactors.md#how-a-further-reactor-sleeps) had been too short to show it. The runtime wakes a second thread to take over the polling, so a reactor changed threads at nearly every sleep. The price is 0.005 cores for an idle node: six took 0.34 against 0.31. At 10,000 operations a second they took the same.
- **A pause saves 3 to 5%** for such a reactor, and its p99s were no worse. It would make a client that awaits each reply several times slower on a quiet node. So a reactor pauses only while writes wait for beats and shards take a quarter of a core.
- Larger batches of writes, or of followers' entries, gained nothing.

### A second trial

The first reactor now had its own epoll set, and the build had all the changes below. Each row adds to the one above. The two runs took the settings in opposite orders, and the hypervisor disturbed neither.

| Setting | Cores | Read p99 of each second, ms | Write p99, ms |
|---|---|---|---|
| Split at 80% | 11.2, 10.1 | 4 to 8 | 74 to 84 |
| All reactors pause | 11.1, 10.7 | 4 to 9, and twice over 40 | 74 to 78, and twice 103 |
| Followers apply for 0.2 ms at a time, where they had 1 ms | 11.0, 11.1 | 4 to 9 | 73 to 78 |
| Split at 88%, and merge at 82% | 10.2, 10.8 | 5 to 8 | 74 to 82 |

- **The limits are now 88% and 82%.** That saved 3 and 7%, for about a millisecond of each p99.
- **Pausing gains nothing once a node has split,** and may lose a little. A smaller cluster on eight shared cores took 3.2 cores with it and 3.0 without. So only a lone reactor pauses. That combination has not been timed.
- Shorter slices saved no time, and their effect on the tail is within the noise. They stay, as the higher limit was only tried with them.

## Applying, saving and running a write

The profile of twelve separate machines in a burst, with ten million users, showed costs that one host hides. Shares are of that profile.

| Cost | Share | Change |
|---|--:|---|
| Composing deltas on a follower that lacks the old value | 2.6% | No allocation. |
| Reading each order's key from its record again, to write its pointer and amend its list | 1.6% | The checkpoint copies the key at its first visit. |
| Lookups that a write makes after its first key's: its slot's floor, further keys, its `ONCE` id | Up to 1.6% | All are loaded ahead, with the call's own words and its place in the table for moves. |
| Checking effects | 1.1% | Short lengths take a short way. |
| Sweeping slots that had nothing to evict | 0.9% | They are skipped. |
| Adding `ONCE` ids to their table, and sorting them | 1.1% | Loaded ahead, and not sorted. Their names all begin alike, so each took the slow comparison. |

One cost was the compiler's. A table's `Name` had five words, and Go keeps no more than four in registers. Each copy read back, 16 bytes at a time, what had just been stored in smaller pieces, and so waited for all earlier stores. That one line took 0.7% of a node.

Together, these gained less than their shares suggest. On three shared cores, `BenchmarkSaving` with 300,000 users applied a write in 396 to 483 ns against 433 to 562, and saved it in 534 to 715 against 609 to 750. Two clusters of six nodes then ran side by side on those cores, at 76,000 operations a second. Relative to the code that had not changed, the home's part fell by about 13%, applying by 5% and checkpoints by 20%. That was one run, and the totals were the same within its noise.

### What failed

| Idea | Result |
|---|---|
| A follower keeps its effects for some seconds, and applies them sorted by slot | Sorting 40,000 at a time took `BenchmarkSaving` from 550 to 450 ns with 50,000 users, and from 436 to 438 with a million. I had expected a third. That benchmark had applied each visit's writes in a row, and now interleaves them. Not built. |
| Load blocks ahead as they are taken from the heap, rather than for each batch | Applying cost 4% more in a cluster. By the next turn they are cold again. |
| Put the program's text on huge pages | A miss of the TLB costs 43 ns here. But the kernel had already mapped 42 of its 47 MB so, like nearly all of the heap and the tables. That [holds only for the linker's own file](../decisions/build-and-pages.md#the-programs-code). |

Giving an idle page of the tables back to the system does break up its huge page. Idle pages may now take whatever part of the eighth for gaps is unused. That has not been measured.

## Two cores and eight

The [balancer](../decisions/reactors.md#balancing) cut one line of jobs into stretches. With six leading shards on eight cores, each got a reactor that it half filled, and all clients shared two. When no cut is good enough, single jobs now go wherever there is room. For such loads, that takes the busiest reactor from 94% to under 88%. It was not timed by itself.

The [earlier test](../decisions/reactors.md#two-four-and-eight-cores), with every change here, ran once for each size:

| Cores a node | Writes offered a second | Confirmed | Write p99, ms |
|--:|--:|--:|--:|
| 2 | 250,000 | 250,000 | 829 |
| 8 | 800,000 | 669,000 | ∞ |

Eight cores carry a fifth more than they did, but **only 2.7 times what two do, where the aim is 3.4.** They used 7.05 cores as they refused. Spinning on locks took under 1%, and sleeping and scheduling 1.4%. So a write costs about a third more on the larger node. Some of that is refusing and retrying. The rest is probably each call's record crossing between cores twice, and virtual cores that share a physical one.

## All together

These builds also differ by other work of the same day, on clients, compression and checkpoints. The later one is that of the second trial, and its first two runs went through all four settings.

| Build | Operations a second | Seconds | Cores | Operations a core | Write p99, ms | Read p99, ms | Writes refused |
|---|--:|--:|---|---|---|---|---|
| Before | 1,100,000 | 20 | 13.2 | 83,000 | 78 | 7 | None |
| After | 1,100,000 | 40 | 10.9, 10.8 | 100,000, 102,000 | 76, 79 | 6, 9 | None |
| Before, on another such machine, with 20 cores for the nodes | 2,200,000 | 20 | 18.3 | 120,000 | 1,282 | 378 | 0.1% |
| After, with 24 | 2,200,000 | 15 | 18.5 | 119,000 | 101 | 15 | None |
| After, with 21 | 3,000,000 | 10 | 19.5 | 153,000 | ∞ | 302 | 2.5% |

**The aim of 125,000 at 1,100,000 is missed.** What is left is mostly that the code runs cold. Alone on a core a write is applied in 0.4 µs, and in a node in 1.3. Each turn runs dozens of short stages for a few calls, and larger batches of any one stage did not help. Only fewer stages, or fewer copies that apply, would take another fifth off.

## The tables under stress

`test/faults/storage/values_change_size.py` gives twelve nodes 32 MiB each. Eight clients write, patch, swap by script and read values whose size changes every 8 s, between 60 bytes and 20 kB, while a node is killed every 12 s. In 180 s all 949,249 answers were right, as was an audit in every region, and no node passed 232 MiB of its bound of 384. With the changes above, so were 662,391 in 120 s.
