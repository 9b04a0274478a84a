# One round a beat, of four frames

**Decision.** A partner's batch has 2 ms to reach its beat. Cells with the same members share a runner. Shards stay on one reactor while they fit, and it applies other regions' entries after its frames have left.

## The problem

The shop paid twice what the reference does for waking, Raft and frames, and a commit took 5.5 ms where the disk takes 0.6. A trial build logged each pass, message, frame and sync of twelve nodes on one clock. A node in the US has 250 beats a second. In that second it had 400 syncs, 2,400 frames and 2,500 wake-ups.

| Cause | How it showed |
|---|---|
| The partner's batch missed its beat. [The grid](rounds.md) left it 0.75 ms, which jitter or a beat's own work uses up. | It got a round of its own. The disk was busy 56% of the time, so most commits first waited for another's sync. |
| A node's two cells had different runners. | Each round went to both neighbours. The two commits came at different moments, so the partner got two frames for each. |
| A node that split was cut among its shards. | Each half sent its own frames, and the first woke the second for every frame and sync. |

I had expected the Raft library and heartbeats to matter. The library took 1.3% of the CPU, and all of the cells' ticks 0.7%. Both stay as they are.

## The hop and the runner

The host was too crowded to time a millisecond. So these are from the simulation, with six shards, 4,000 writes a second in each region, equal clocks and 0.15 ms a turn. Its counts for the old design were near the real cluster's. They are for all twelve nodes, in a second.

| With 1.5 ms of jitter each way | Frames within regions | Between them | Syncs | US write p50; p99, ms | European |
|---|--:|--:|--:|---|---|
| Before | 14,100 | 9,400 | 3,980 | 65.7; 68.3 | 39.0; 44.7 |
| A hop of 2 ms | 9,200 | 6,500 | 2,010 | 66.2; 68.7 | 41.2; 47.4 |
| One runner | 8,400 | 7,000 | 3,760 | 65.5; 68.1 | 38.9; 44.6 |
| **Both** | 5,400 | 5,000 | 2,010 | 66.1; 68.6 | 41.0; 47.2 |
| Without jitter: before | 9,900 | 7,000 | 2,150 | 64.1; 66.2 | 37.5; 42.8 |
| Without jitter: both | 5,500 | 5,000 | 2,010 | 65.3; 67.5 | 40.3; 46.2 |

**The hop costs a busy node's writes 1.3 ms where links are perfect and beats are light.** The European pair had a hop of 3 ms in those runs. That broke a test's limit, and it now has 2 as well. A hop that adapts would need both regions to agree on a new width.

Real nodes gained less, as travellers and late turns still cause rounds. The shop's first phase at 400,000 changed its settings every 2 s, five or six times each. Cores vary by 3% from spell to spell.

| | Frames | Syncs | Cores |
|---|--:|--:|--:|
| Everything | 14,200 | 2,470 | 7.13 |
| The old hop | 15,800 | 2,890 | 7.19 |
| Two runners | 17,800 | 2,610 | 7.37 |
| Nothing is put off | 13,800 | 2,360 | 7.14 |

One runner had [been refused](rounds.md#beats-from-each-pairs-slack), since only the runner can win an election, and so a dead node's leads would all go to one neighbour. Now it wins, and its first commit brings the planned second up to date. It then gives way, before it has served. That adds a second election to half of the failovers, and does not count as a handover. Only the runner is sent entries at once, so the third member's batches are cut at 128 KiB: it syncs them with a round that writes wait for.

## Putting off

A leader applied all that had become final before it acknowledged anything. It now applies only its own lanes at once, and the others in slices of 0.2 to 1 ms, but not while a sync waits for the rest of its round. In the run above, the US writes' 98th percentile was 88.5 ms against 96.1, which is within that host's noise.

Code may expect a leader to have applied all that it can. So nothing is put off past a tick, the lead, or any record but a batch, or while a lane changes hands. Besides the usual seeds, 400 ran with slices skipped at random for milliseconds, and passed. That missed [a bug](../bugs/replication/successor-behind-its-predecessor.md), so followers are now told of no commit that is put off. In a burst half of the entries are still applied at a tick.

Keeping the shards together was not timed alone. Splitting at 59% busy in place of 88% cost about 12% more in the burst, in one spell.

## What failed

| Idea | Result |
|---|---|
| A reactor renews its own time slice, so that the runtime does not move it to another thread ("Keep a reactor on its thread", `3f9cca54`) | 10 moves a second in place of 20, and 6.32 cores against 6.35. |
| Look for the neighbour's entries again before serving clients, and do not pause during a commit ("Let no client or pause delay a round's commit", `222d1dc8`) | The median commit took 3.1 ms either way. Reactors did not pause at that load, so the second half is untested. |
| Beats of 5.3 ms; travellers' batches wait for the beat | No gain above the noise, in two usable spells each. Neither was committed. |

## Where a commit's time goes now

A US node at 36,000 writes a second in all, on the crowded host, in ms:

| | Median | Mean | 98% |
|---|--:|--:|--:|
| From the proposal until the runner has read it | 0.25 | 0.52 | 2.6 |
| Until its sync begins | 0.22 | 0.55 | 3.3 |
| The sync, with the note | 1.26 | 1.58 | 4.8 |
| Until its answer leaves | 0.15 | 0.26 | 1.4 |
| Until the leader has read that | 0.15 | 0.37 | 2.4 |
| All | 2.5 | 3.3 | 10.3 |

The emulated disk takes 0.6 ms for the two syncs, and 0.1 for the median round's bytes. The rest of a sync is four wake-ups, and the copy into memory, which follows the emulated wait.

On a quiet host, these changes together with the note's and others of the same day took the shop from 35,700 operations a core to 44,600. Frames fell from 28,000 a second to 16,800, and the burst's write p99 from 87 ms to 80. **That misses both the doubling and 75 ms.**

## What is left

- The third member's batch leaves in the beat's own flush, and takes 0.4 ms to write. It could wait until the sync has begun. Two thirds of a sync's bytes are such that no write waits for.
- A traveller's batch still gets a round of its own, which doubles a European node's syncs.
- Go's scheduler takes 3 to 5% of the CPU, which is more than the reactors' own sleeps. Background work that sleeps on timers is the likely cause.
- Once shards must be parted, each part still sends its own frames.
