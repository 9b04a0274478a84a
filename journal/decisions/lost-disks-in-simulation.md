# Lost disks in the simulation

## The problem

390,000 seeds had passed when scripts showed five ways to lose a confirmed write. The seeds could not have found most of them. Only one node or region at a time lost data, nothing else failed while a region's disks were old, and progress was demanded only once every fault had ended. The nemesis had been fitted to the protocol's exceptions, so it never tested them.

## Who decides what may be lost

If any disk can be destroyed, some writes are rightly gone, and something must tell those from the rest.

| Option | |
|---|---|
| Count: at most one region, or one node a cell | What there was. Two emptied disks and two paused ones are already beyond it. |
| Destroy freely, and excuse the writes that had no holder left | Every checker would have to forgive a forked journal, and a node rightly stops when final entries conflict. Not built. |
| **Refuse a loss that would leave a write no holder** | The checks stay as strict as they were. About one loss is called off in every four or five seeds. Writes that are given up on purpose are left to scripts. |

Holders come from watching: the sync of each log, and where the lanes ended as each entry was applied. Marks and trust are not consulted, since they are under test. Whether a cell was in doubt is the cell's own word, as that is part of the rule.

## How many seeds it takes

Each fix was taken out again in a copy, so that only that loss's own scripts failed among the five's. Only failures that show a lost entry are counted, and the same seeds lose none with the fixes in.

| Script | Taken out | First seed | Seeds that lose a write |
|---|---|---|---|
| `TestLoadedCopyIsOlderThanAFormerLeader` | A former leader rewinds to the copy | 6,389 | 2 of 12,000 |
| `TestStillbornGenerationErasesCommittedEntries` | Logs rank by their standing, and an established generation takes no term from a later one | 1,854 | 1 of 6,000 |
| `TestReformedGenerationLosesToTheOldOne` | A provisional generation takes no term from a later one, and is not joined from one; marks keep the term | 3 | 7 of 6,000 |
| `TestTwoCellsInDoubtVouchForEachOther`, `TestOneEmptyDiskInEachOfTwoCells` | A recovery waits for absent members | 222 | 5 of 1,000 |
| `TestDarkShortcut` | Rebooted disks are not believed after 3 s | 98 | 7 of 1,000 |

The second was taken out only in regions that had lost no disk. Without that limit it lost writes in 1 seed of 50, but by other routes than its script's. Seed numbers hold only for the code that was measured.

## What it found in the new rules

| Bug | Found by | Test |
|---|---|---|
| A member with a frozen disk founded each generation with the best log, and never led it. | A lasting fault; about 1 seed in 1,000 | `TestCellFormsWithoutAMemberWhoseDiskIsFrozen` |
| A declaration that arrived just behind a vouch put the cell in doubt, and began no recovery. | A lasting fault; 1 in 15,000 | None of its own |
| A member that had left ignored a leader that had forgotten so, and waited for it. | Progress check; about 1 in 3,000 | `TestFormerMemberTellsACellThatWaitsForIt` |
| After losses in several regions, two cells are each ahead in a lane and have no log of it. Neither's copy suits the other, so all wait to load one, for ever. No write is lost. | Progress check; 2 in 16,000 | **Not fixed** |

## Wrong guesses

- **That clients would notice a replica's gap.** The next write to a key stores its whole value, which hides the gap unless that replica leads first. So a replica's store is now read as it loads a copy.
- **That busier clients find more.** A region can confirm writes while it needs a copy only if one of its lanes lay idle. The trap for laggards reached an older copy once in 1,500 runs. With idle clients, short logs, and a wait for the next warning, it did 9 times.
- **That a cell keeps all that it ever applied.** What it fetched while in doubt may go, when a member returns and shows that nothing was forgotten. The watch no longer counts those entries. That is the one check that was narrowed.
- **That an acknowledged undrain lasts.** One that a cell took while in doubt went the same way, so the last one is now given to a cell that is ready.

## The real log and store

A seed on them takes about 0.6 s rather than 0.2 s, so one in 31 is. Two things would have kept them from repeating. The store times its lookups, so it is given a clock that stands still. The log deletes old segments in the background, so each copy of a disk finishes that work itself. Forty such seeds then ran twice with the same frames at the same times.

## The long runs

| Code | Seeds | Failed a check of progress | Failed a check of safety |
|---|--:|--:|--:|
| Shortly before 9703a05 | 24,000 | 2 | 0 |
| 7aca229 | 66,000 | 10 | 0 |
| 1c1fa6c | 165,000 | 3 | 1, fixed by 84f250c |
| 3076126 | 75,000 | 0 | 1, fixed by dd7b813 |
| e5a0e10, with 84f250c | 99,000 | 3 | 1, of the same kind |
| d9b85b7 | 256,000 | 3 | 5 |

The last row's failures replay at that commit, which is v0.3.0's code. Each has since been traced, and has a script: see [epochs and orders](epochs-and-orders.md). What was known at the time:

| Seed | Check | What is known |
|---|---|---|
| 69070 | Two entries were applied at one position | Follows four declarations of a lost region. Not diagnosed. |
| 115603 | A cell serves without entries that it once applied | Follows a declaration and a `vouch`. Not diagnosed. |
| 172074 | The same | Just after a recovery, a learner brought later members, in which it voted. The leader gave up, and that learner was elected. Not diagnosed. |
| 165750, 229960 | The same | Two members formed a provisional generation, and the third returned with the better log. The watch may have counted entries that only that generation applied. That is a guess. |
| 7672, 248308 | No progress | A recovery waits for a member that is up. In 248308 a node had been declared lost: see [what was left](silent-holders.md#what-was-left). |
| 242736 | Requests fail while faults last | Not diagnosed. |

Two failures at e5a0e10 were left too:

- With a region dark, a member began a rebuild in a provisional generation. When the third returned, only one could show that it had forgotten nothing, so the cell waited for the dark region (55032).
- The five seconds that one node's fault may cost include the time until every replica is ready, so a newcomer's slow copy can exceed them although no request has failed for three seconds (84624).
