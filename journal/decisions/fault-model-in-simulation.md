# The fault model in the simulation

## The problem

Some 476,000 seeds of v0.3.0 had three failures of safety, while scripts lost 168 of 200 old writes with crashes and the loss of one region. The seeds could not see that. The nemesis [called off any loss that would leave a write no holder](lost-disks-in-simulation.md), and a replica that had erased itself was no holder. So the more data the product threw away, the gentler the faults became.

## Options

| Option | Verdict |
|---|---|
| Keep the veto, and add a fuzzer that ends with one loss and no veto | It found the erasures, in 19 of 7,227 seeds. But it was a second nemesis, that nobody ran. Its faults are now every 11th seed. |
| Drop the veto, and count regions | Sound, but gives up the runs in which several regions lose data. Those found most of the earlier losses. |
| Fail as soon as a write has too few holders | The custody knows less than the disks hold, above all in a cell in doubt. It only aims the last blow. |
| **No veto for one region or one disk in each, and the old one beyond** | It needs to know when an earlier loss is over. |

On top of that, a run fails if a replica discards a write's last copy, whatever comes next.

## When a loss is over

Readiness would not do: a node that is merely down would go on excusing others. So a loss is over when the node holds again what its cell had. That took three corrections, each from a seed.

- An old disk can have all that its cell had committed, and lack an entry that it had acknowledged a moment before. The leader then committed that, and an operator vouched for the disks. The target now moves until the node is back.
- A disk with a hole can hold every write and not know it. It counts as lost until its cell is out of doubt.
- Before a cluster has its first entries, no region can show that it is sound. No disk is damaged until then.

An operator's `vouch` used to protect its region from all later losses. Since orders are no longer stored, the nemesis restarts that region's processes instead.

## Two counts of holders

Seeds 1030190 and 1115863 of v0.4.0 failed the check on discards, although the write was still on a sound disk. The check had borrowed the nemesis's count of holders. That may be too low, since it only makes the faults gentler. In a check it is a false alarm.

| The count left out | Although | Seed |
|---|---|---|
| A folder that was marked as spoiled | It had been rebuilt since, and only the next scrub would have said so. The damage may also be another shard's. | Both |
| A shard whose folder had once been set aside | It had saved a whole copy since | 1115863 |
| A node that was declared lost | Only the other shard's cell had taken the order | 1115863 |

The easy mend was to count every disk that has the write. It would have excused seed 2003305, a real loss: the only other holders there are two damaged members, and sound disks in a region that was declared lost. So the check now reads the shard from a copy of the disk, and follows which cell has given up which node. On v0.4.0's code the first two seeds then pass, and the third fails as before. `custody_test.go` has a script for each side.

## From the last copy to every copy

Once rebuilds were [staged](staged-rebuilds.md), no member had cause to give anything up. So the check no longer asks who else has a write. At each switch of banks, and whenever a synced entry leaves a log, the replica must keep every final write that its sound disk had.

| Change to the product | Of 300 seeds, fail the new check | Fail any other check of safety |
|---|--:|--:|
| A stale member erases first | 60 | 1 |
| A leader gives a copy before it has applied its log | 1 | 0 |
| Raft overwrites a tail that a recovery went on without | 1 | 0 |
| A forfeit replaces sound data | 0 | 0 |

The first change also showed that `TestVouchingCostsNoCellItsData` had gone slack. It used to strike between an erasure and an election. It now struck during copies that take milliseconds, so some region was always done. It now also watches for an empty member.

| Tried | Why it failed |
|---|---|
| Compare with what two regions have committed | That is the second highest of their ends, which may be a tail that is about to be replaced. The check uses entries that some cell has applied. |
| Name a final entry by epoch and position | One epoch has several leaders. 61 of 300 seeds raised a false alarm. |
| Take what is left of a log from its earlier syncs | A changed disk has none, so dropping a blank entry seemed to drop everything: 4 of 300. The log itself is now asked. |
| Ask it for the very entry at which a commit was seen | Several entries are applied in one turn, so a blank one may be the first to show what the one before it brought: 1 seed in 3,500. |

The seeds rebuilt replicas often enough, three times each, but nearly always empty ones, in one chunk and undisturbed. Two traps now aim there.

| In 1,000 seeds | Before | After |
|---|--:|--:|
| A rebuild is dropped for lack of room | 2 | 11 |
| A rebuild loses its source | 13 | 28 |
| A crash is aimed between a switch and its checkpoint | 0 | 10 |

They found two stalls in their first 1,200 seeds. A leader that had lost its whole store gave no forfeit, even to empty members. And three seeds came to the wait that is intended, in which both followers of a damaged leader keep their sound data. The operator now does what the status says.

### A log that was mended twice

In a sweep of d4e9501, seeds 106346, 122923 and 144937 failed the new check. It was right, and no rebuild was involved: each failed as a node started. Printing what that start replayed showed one pattern, here with the indexes of seed 122923.

| Step | Written to the disk | The runs that a replay finds |
|---|---|---|
| Damage takes 7 to 9 | | 1–6, 10–29 |
| A mend | 7–29 | 1–29, 10–29 |
| Damage takes the new 14 | | 1–13, 10–29 |
| A second mend | 14–29 | **1–13, 10–29**, and not 1–29 |

Both runs hold entry 13. The replay hung 14 on the one that it had read last, which is cut off from the checkpoint. So a log that had been whole and synced was back at its hole. No seed lost a confirmed write, as the replica knew what it lacked and still had every entry for another mend. But a crash in the middle of the second mend cut the run 10–29 short, and that may be the only copy. v0.4.0 replays in the same way.

A replay now continues the run that reaches furthest back. The three seeds pass on d4e9501 with that alone, and `TestLogThatWasMendedTwiceIsWholeAtTheNextStart` fails the same check without it. Joining the runs after the replay was the other option. It would put a log's entries out of their order on the disk, on which the release of segments relies.

**Left:** in seed 144937 the second damage also took the end of the first mend, entries 26 and 27. Their older copies were sound, but the rewritten entries before them cut that run short. The replica then counts them as damaged, which is safe, though it could have kept them.

### The last stalls

These come from the sweeps of d4e9501 and c617fa0, and were read from their traces and the code. The files on bugs have what became of them.

| Seed | Whose | What happens |
|---|---|---|
| 130302 | The product's | During a load, both followers have copied the leader's live bank, and still need its staged part. Then its store is spoiled. `Offer` gives a part without asking whether the data is sound, and a gapped member asks even a damaged leader, so they try for ever. Status says only "a copy of the cell's data", without the advice for a damaged leader. The other regions serve. |
| 283413, 318614 | The product's | The same, but the leader never notes the damage that fails each copy, which seems to lie in its staged part. So one spoiled store stalls the cell. Beginning the load again would end the gap. |
| 200137 | The simulated operator's | A node saw every folder go missing, and stays out until it is restarted, as it should. Nobody restarts it. The others' status advises `declare-lost`, where a restart would do. |
| 237935 | The product's | With two regions, one was emptied and waits for a copy. The other has a damaged leader, a member made from that, and a sound member that is behind the leader's log. No replica has all of the data, so the shard waits, and nothing is lost or answered wrongly. The sound member's older data could mend the leader's only if [pieces were joined](../bugs/storage/scattered-damage.md). |
| 141607, 123558, 331250 | The nemesis's | It wipes every disk before the first write, the operator founds the cluster again, and it then restores backups of the earlier founding. The two sides ignore each other, as they must. The simulated operator should empty such folders. |
| 162084 | The product's | With two regions, a leader's turns take up to 380 ms just as its cell changes members. It hands over after 0.85 s, and the other region's lease runs out 26 ms later. The change plays no part. A leader learns that it is slow only from its own turns: its measure was 0 ms after the first and 106 ms after the next, when it handed over at once. Writes waited 2 s, which a slow node may cost. |

## Checks that were loosened

A model that had written none of them checked each.

| Check | Why | Verdict |
|---|---|---|
| The time to recover grew with the large values that a workload wrote | The smallest layouts copy 4 KiB a round trip | Right for a copy, but it gave every wait up to 11 s more for each such value, copy or not. Now only time in which a copy runs is extra. |
| A lasting slow disk had chunks of 4 KiB or more | As the only holder it took half a second for each 512 bytes | No longer needed: 3,000 such seeds pass without it, as many as a run of 540,000 has. It is gone. |
| No disk was damaged until every cell had an entry | Before that no region can show that it is sound | Too wide: the fault model asks for one region. Damage now comes as soon as that leaves a sound member. |
| The store's test of scans allowed four steps for each key found, and none at first | Pebble counts steps in a seek, and compacted by itself in 24 runs of 300 | Right in kind, but those runs tested nothing. A snapshot now keeps the deleted keys, all must be passed over once, and the bound is two. |
| After damage, some member must have lost nothing | A recovery refuses if no cell is sound | Right: it is rule 2 of the fault model, word for word. |

## What the seeds found

| Fault | Seeds | Test |
|---|---|---|
| Both followers discard their data at once | 14 in 70,000 | [Its own entry](discarding.md) |
| A handover is ignored while a change of members is unapplied | 1 in 32,000 | `TestHandoverRightAfterAChangeOfMembers` |
| A leader removes itself, and its followers stay loyal | 1 in 48,000 | `TestLeaderThatRemovesItselfMakesWayAtOnce` |
| Rebuilds give up on a source whose reads take a second | 1 in 48,000 | `TestSlowDiskWithTheOnlyDataRebuildsTheOthers` |
| A member cannot rejoin a leader that spares the other | 1 in 100,000 | `TestMemberRejoinsALeaderThatSparesTheOther` |
| A recovery wants a copy for entries that it has | 1 or more in 100,000 | `TestRecoveryDoesNotFetchWhatTheCellHas` |
| A recovery wants a copy although another cell has the same log | 1 in 150,000 | `TestRecoveryTurnsToAnotherCellWithTheSameLog` |
| A damaged cell shuns its only source for 30 s | 1 in 150,000 | `TestDamagedCellSoonAsksItsSourceAgain` |
| With 16 shards, a recovery waits for ever for an entry that is gone | 1 in 89,000 | `TestRecoveryGivesUpOnAnEntryThatItsSourceHasLost` |
| A slow leader's heartbeat lands between a pre-vote and its vote. The election takes 0.5 s longer, and a lease runs out. | 1 in 89,000 | **Not fixed** |

The second and third are the takeovers after one node's fault that earlier runs had left undiagnosed.

The fixed seeds are a weak net. Of 14 safety rules taken out one at a time, 300 seeds noticed four. The scripts and the long runs have to do the rest.

## The long runs

On virtual machines, at about 8,000 seeds a core-hour.

| Code | Seeds | Failed a check of safety | Stalled | Causes |
|---|--:|--:|--:|---|
| 5e63406 | about 16,000 | 1 | 0 | Both followers discarded. A panic of the simulation's own also cut a run short. |
| 725772f | 30,000 | 12 | 5 | Both followers discarded. The stalls were the nemesis's: four damaged a cluster being founded, and one vouched falsely. |
| ba847d1 | 32,000 | 1 | 5 | The same discard; four more at founding; the ignored handover |
| 58dfd61 | 48,000 | 0 | 2 | The leader that removed itself; the slow source. The check on discards had been narrowed, wrongly. |
| 590bc18, with damaged stores | 100,000 | 26 | 12 | The nine discards that were traced were the custody missing a holder in doubt. Two stalls were the product's, and one a slow disk's chunks. The other nine went with the fix for one of those two, or once a store that had noted damage counted as spoiled. |
| 4863460 | 150,000 | 1 | 2 | [What is left](discarding.md#what-is-left) of the discards; the same log; the shunned source |
| 5ab3e95 | 89,000 | 4 | 2 | The same discards; the entry that was gone; the late heartbeat |
| e4826b6 | 11,000 | 1 | 0 | The same |
| c33fae6 | 138,000 | 2 | 2 | The same discards, in seeds 1030190 and 1115863. The second is a rebuild at the leader's word, after a declaration and with a spoiled store. |
| d4e9501, with staged rebuilds | 85,500 | 3 | 4 | [The second mend](#a-log-that-was-mended-twice), and [these stalls](#the-last-stalls) |
| c617fa0 | 202,750 | 4 | 5 | The second mend in seeds 302182, 307455 and 353009, which pass with its cure. In seed 251345 a member that had logged a lane's first entries, but applied none, counted as empty and took a forfeit. It passes once any entry counts. The stalls are [above](#the-last-stalls). |
| da8e118, with both cures | 198,250 | 1 | 10 | **Not diagnosed.** In seed 662955 a spoiled member and an emptied one form a new generation, with a region and the third member declared lost. That member returns on an old disk before they have recovered, and outranks them, and a copy of its data lacks one final entry that they had. Whether they counted as holding it is not settled. Seeds 537864 and 552804 held users up for 5.1 s, against 5. The other stalls are 555513, 557079, 591663, 626081, 638632, 648409, 664911 and 718077. |

At c617fa0, 30 minutes of `verify` passed too: six seeds of 300 s, with 2.6 million requests.

In seeds 1067250 and 1138832 of c33fae6, a node is still draining after 30 s. Its region had been emptied, and had recovered in a lower generation than one that its members still knew by word of mouth. So each step of the move was committed, ranked below the members that it was to replace, and was ignored. The first guess, two records of the directory under one version, was wrong. A cell has been founded above its members' rank since 20f4b1b (`TestMembersOutrankEveryLaterChange`), and both seeds pass at c33fae6 with that line alone.
