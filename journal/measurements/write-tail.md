# The write tail after a bulk load

## Problem

```sh
homestead bench --rate 400000 --seconds 12 --warmup 5s
```

This preloads a million users, and measures five seconds later. Twelve nodes and the generator shared a 32-vCPU AMD EPYC virtual machine, and its one disk. The p99 of writes was 112, 100 and 132 ms, equally in all regions, against 78, 85 and 103 for the release (`30c2e6e`). An hour earlier `365084d` had given 84, 79 and 79, and 300,000 users gave 78 to 80. It looked like a regression since `365084d`, perhaps from the scrub or from merges.

## No commit is shown to be at fault

Each build has good runs and bad ones. `365084d` and `1dc6a4a` ran alternately on one machine. The release, the trials below and the last run of `1dc6a4a` took turns on another, all with the newer generator. No run is left out.

| Build | Write p99, ms; bold if the disk was slow during the measurement |
|---|---|
| `365084d` | **122**, 79.0, **93** |
| `1dc6a4a` | **86**, **136**, **98**, 80.5 |
| The release | **308**, 80.3 |
| Trial: urgency by forecast | **378**, 79.8, 80.7 |
| Trial: urgency by the limit | **92** |

So few runs could hide a small regression. The scrub and idle merges are not the cause: `365084d` has neither, and has the same tail.

## What the seconds show

At each line of progress, a script read `/proc/diskstats` and summed the nodes' `homestead_log_sync_seconds` and `homestead_store_dirty_bytes`. The seconds are of three kinds, and I marked the runs above by them, after the fact. These are the usual ranges for `1dc6a4a`:

| | Written, MiB/s | Mean sync, ms | Syncs over 10 ms, a second | Write p99, ms |
|---|---|---|---|---|
| No backlog | 175 to 270 | 1.0 | 0 to 1 | 77 to 81 |
| Backlog, quick disk | 450 to 640 | 1.2 to 1.5 | 0 to 14 | 80 to 88 |
| Backlog, slow disk | 300 to 350 | 2.7 to 3.6 | 40 to 135 | 89 to 102 |

Throughout, 16 or more cores were idle and reads' p99 was nearly always under 8 ms. The tail did not follow garbage collections or reads of the disk.

1. **The preload leaves a backlog.** Some 3.5 GiB await checkpoints, against 1.6 in the steady state. The release left 2.5 and 3.6.
2. **Checkpoints then are not paced.** `tickCheckpoint` calls one fully urgent once 32 MiB more have been applied, and the worst shard sets the node's pace. Yet memory is short only at about 160 MiB a replica here. That level stays high after the load has gone, until each shard has had its turn. The release has the same rule. This step is from reading the code, and from the trials: no metric shows the pace.
3. **The disk is sometimes slow**, for up to twenty seconds or so, and then takes about 320 MiB/s. The steady load needs 230 of those. So a backlog that otherwise goes in six seconds outlasts the run, and the log's syncs queue behind it. That makes a p99 of about 93 ms.
4. **Single bad seconds make the figures over 100.** They have p99s of 130 to 420 ms, and mostly fewer bytes written, not more. One is enough, as a run has only twelve. They came in all three builds, and often just before the disk became quick again.

Why the disk is slow is not shown. Twelve plain writers, each appending 1 MiB with `O_DIRECT|O_DSYNC` every 20 ms for 22 s, kept up 600 MiB/s in six runs on a third machine, so it is no simple cap on bytes. But in three of them the mean write went from 1 ms to 4 and stayed there, and four had a stall in their last second, of 43 to 330 ms. The disk thus changes speed and stalls without Homestead. Twelve nodes on one disk all stall together, which no quorum can hide.

## Trials

Both change only what `SetBehind` is told. Neither is in the project.

| Urgency | Backlog after the preload, GiB | On a slow disk: syncs over 10 ms; write p99 of a usual second, ms |
|---|---|---|
| Today: dirty bytes over 32 MiB | 3.4 to 3.7 | 40 to 135; 89 to 102 |
| By the limit: over what `savingLags` allows | 11.6 | 8 to 50; 85 to 92 |
| By forecast: the same, adding ten seconds of growth | 4.4 to 6.8 | 8 to 36; 87 to 90 |

Each trial met a slow disk in just one run. Pacing seems to give back about 5 ms. It does not reach 80, and does nothing for stalls: the worst run of all was a trial's. The first is ruled out by its backlog, which was still 10 GiB at the end.

## Proposal

[The pace](../decisions/saving.md#one-pace) has what became of this.

**First, measure the two things apart.** After its preload, `bench` should wait until the nodes' `homestead_store_dirty_bytes` have not fallen for three seconds, and warm up only then. Serving just after a bulk load matters too, so keep that as a workload of its own. Report the mean sync and the count over 10 ms beside the p99. Until then, use `--warmup 30s` and a longer run, which I have not timed, or a disk for each node.

**Then try the forecast properly**, in `core/cell/checkpoint.go`:

```diff
 // tickCheckpoint
+	dirty := c.store().DirtyBytes()
+	if elapsed := now - s.sampledAt; elapsed >= time.Second/2 {
+		s.growth = float64(dirty-s.sampled) / elapsed.Seconds()
+		s.sampled, s.sampledAt = dirty, now
+	}
 	if s.busy {
-		c.store().SetBehind(float64(c.store().DirtyBytes()) / float64(min(c.limits.DirtyBytes, checkpointBytes)))
+		const foresightSeconds = 10
+		c.store().SetBehind((float64(dirty) + foresightSeconds*max(0, s.growth)) / float64(c.limits.DirtyBytes*3/2))
 	}

 // save
+	c.saving.sampled -= c.store().DirtyBytes()
 	frozen := c.store().Freeze(meta)
```

It has not been through the simulation. Judge it on a disk held to 320 MiB/s, so that every run meets the case, and also under overload and with little memory. It lets the backlog grow, and so lengthens a restart. With much memory that needs a bound: cap the divisor, at perhaps five times `checkpointBytes`.

**Last, look at the floor.** With no backlog and syncs of 0.9 ms, the release's seconds had p99s of 73 to 75 ms in one run, and today's have 77 to 78. That may be the price of [the grid](../decisions/rounds.md), and it leaves only 2 ms for a disk's bad moments.
