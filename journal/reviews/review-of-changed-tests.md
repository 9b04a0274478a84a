# A review of the tests that were changed

A model that wrote none of them read every test, checker and budget that lost or changed lines from 0a4de6c to bdf15e2, and some older commits. It also compared the scripts of `test/faults` with their finders' originals, where it had those. What is not listed was as strict as before.

## Restored or tightened

| Test | Was weaker, as |
|---|---|
| `TestAnOldTableOfTheSameSizeIsNoticed` | It had come to start after the upgrade. The case before that is still open, and is `TestAnOldTableOfTheSameSizeIsNoticedAtAnUpgrade`. |
| `TestAnyVolumesGoAndComeBack` | It had gone from 12 seeds to 8. All 12 pass. |
| `forgetting` | Its rules are taken out one by one beside `Shared`, but only a small budget showed that the rest hold without that. The large ones now do. |
| `real_folders_back_stop_every_region.py` | It read confirmed writes as absent, and went on. |
| Four scripts that empty two regions | They gave up any folder that status named, even a sound region's. |

## Weaker, and left so

| Test | Verdict |
|---|---|
| `TestBatchesAreFinishedWhateverTheyCost` | Its client now calls itself `patient`, and it **fails without that**. So v0.5.0's "nothing fails, however large the batch" is lost for go-redis: the price of [not running a pipeline twice](../bugs/clients/long-pipeline-runs-again.md). |
| `TestNoMoveLeavesALaneWithOnePossiblePartner` | It passed, and for ordered moves is now [expected to fail](../bugs/replication/move-stops-the-new-home.md). |
| `TestAClientThatSaysNothingAboutItselfSeesOnePrimary` | The same, as [its fix was undone](../bugs/clients/cluster-clients-lose-their-order.md). |
| `peer_certificates_expire.py` | Once they have expired it restarts all nodes together, as the manual now says. A rolling renewal at that point is no longer tested, and was not mended. |
| The trap for rebuilds, in aa31b34 | During a load it harasses only one region. With all regions put back for a third of those runs, no further fixed seed failed, but none came to a crash amid a switch. That was not kept, and nor was it shown to be the cause. |
| `TestBusyNodesSyncAtMostTwiceABeat`, in 3baaac1 | It allows 354 syncs a second, not 250, and less latency. It is a test of speed. |

## Changed for a good reason

| Change | Reason |
|---|---|
| `TestAConfirmedWriteInATailIsSetAside` stops the watch | With it on, it objects to the very write that the order gave up. |
| `TestADiskThatWasTooSmallCatchesUpOnceTheDataFits` has a disk that fills by degrees | A real one does, and a test on real processes was added. |
| `client_certificate_renewal.py` restarts the node | No release promised a reload. |
| Holders are counted otherwise, in 3480b5f, ca16a52 and 2bef03d | Each counts just what a disk has, and `checkKept` now forbids more than the first check did. |
| f6b253f discounted early entries | That was a loosening, and has since been removed. |
| 824988d keeps the founding on wiped disks, in two tests | Without it one never comes to its order. The other passes either way. |
| 4285ccb moved the frozen cold read to package `aio` | The test on a cluster [passed without the fix](../decisions/bad-disks.md). |
| 8ca3b16 and b1dd4de | Data that does not compress, and a flood through every node, are harder. |

All 20 cases of the scripts that were adapted still fail on v0.5.0, each for its own bug.

## The large budgets

Each had one core of a busy machine, and 11 GB. 5114708 and eb219a3 had cut budgets that never ran to their end, and these still have not.

| Model | Budgets | Outcome |
|---|---|---|
| `founding` | Both | They hold, in 1.3 and 2.3 million states. |
| `founding` | The one that 5114708 cut | Stopped after 7 minutes |
| `rejoining` | 8 of 13 | They hold, in up to 17 million states and 5 GB. |
| `rejoining` | Three with a checkpoint | They failed on [one bug](../bugs/replication/rebuild-drops-a-promise.md), and hold since its fix. |
| `rejoining` | Two with three restarts and a reboot | Stopped near the limit on memory, after 7 and 14 minutes |
| `rejoining` and `recovery` | The other three that were cut | Not run |

One of the eight failed at first, through a fault of the model's: a member that had diverged could log an operator's order. In the code a stale member takes no entries, and now the model's does not.

## After bdf15e2

Another model, which wrote none of them, read every test and script that lost or changed lines up to be2d6a5. What is not listed was as strict as before.

| Test | Change | Verdict |
|---|---|---|
| `TestDataThatIsDamagedEverywhereIsRefused` | It goes on until each sound shard has taken the orders or needs none. The damaged one cannot if [its members are behind their leader](../bugs/storage/scattered-damage.md). | An order that timed out passed for taken, and is now repeated. It checks the answers as v0.5.0 did. But where the damaged shard takes no order, its refusals may be for want of the logs. |
| The simulated operator | It [stops a node](../bugs/backups/order-passes-over-a-restore.md) when a refusal or the status says to. | Sound. The manual asks for that, only the named node is stopped, and no checker changed. |
| `TestIoredisIsNotTurnedFromAReplicaThatItUses` | It uses a key first, as `READONLY` alone was [the bug](../bugs/clients/ioredis-primary-flips.md). | Sound. It has three uses, and the former case is tested for the opposite. |
| `clients/frozen_disk_hangs_a_redis_py_batch.py --amid` | It holds each balance against its reply. | The finder's case is unchanged, and this one is added. It would have passed without ever freezing the disk, and is then void now. It does not bound the refusals. |
| Eight scripts in `storage/` and `tables/` | They take tables whose names begin with any digit. | As strict. Names [begin with 0 again](../bugs/storage/zeros-and-old-files-pass-for-data.md). |
| The model `rejoining` | A member that has diverged logs no order. | Sound: the code's stale member takes no entries. |
| `TestARollingRestartCostsNoErrors` | It counts takeovers in the logs, from its first stop. | Stricter about the restarts. It no longer objects to one at the founding, which `TestANewLaneIsLeftToItsRegionForAWhile` covers. |
| Two tests of the server that hold hundreds of calls | The windows' clock is stopped. | Sound. Neither is about that clock. |

## After be2d6a5

Another model, which wrote none of them, read every test, script, invariant and checker that lost or changed lines from bfc1c00 to 2154f98. What is not listed is as strict as before. No checker or operator of the simulation changed, and `docs/promises.md` is nowhere weaker than at 093aae1.

| Test | Verdict |
|---|---|
| `TestTheManualsRestore` (also b03035d) | **It lost a case.** A rebooted machine now rightly waits, but the test no longer showed that a restore needs no order where no machine knows better. It now has new machines too. |
| `operator/shards_ask_for_different_folders.py` | **Weaker than meant.** Its excuse also held if status was unhealthy and waited for nothing. It now excuses only the region's own lane. |
| `TestRefusalsRepeatAndReorderNothing` (9c52891) | **Its time limit is looser:** up to 100 minutes in place of 5. Its audit is unchanged, and no promise gives a rate under a flood. The old limit left room for some 85 rounds, and in one run clients needed up to 65. It now stops at 250 rounds, which bounds it again, but less tightly than before. |
| `TestEqualDisksFillTogether` (653c733) | Only the filling has longer. The checks are the same, and the total is now bounded. |
| `TestRepliesKeepTheirOrder` (ca43c16) | As strict about order. In that rig the name only stops the shedding, so it no longer shows in passing that a nameless batch is not shed. |
| `TestARollingRestartCostsNoErrors` | Stricter: no restart resets the count. The founding has its own test. |
| `TestAStopNeverSplitsAPipelineWhoseSenderHalts` | Stricter. It was expected to fail, and now must pass, with a longer halt. What is left has its own failing test. |
| `NoneIsBlamed` in `forgetting` | As strict. `missed` is set and cleared just where `forgot` was, so the same folders are left out. |
| `operator/restore_beside_a_gateway.py` (8310916) | Sound. It gives the manual's order only if status asks, and ends with the same checks. |
| af77614, cf4b08e, `TestLogsThatAreMissingAtAnUpgradeAreAwaited` | Sound. They change the setting up, and no check. |
| The simulation's former known bugs, and the model `rejoining` | Stricter. They must now pass, and the former rule must be refuted. |
| `TestAStandInOfAnIdleShardDoesNotPassForTheVolume` (7a43f97) | Dropped, as it is said to pass without its fix. That was not rerun. It was new since bfc1c00, and its script stays. |
| `TestAStopSplitsNoBatchForOpeningLikeIoredis` (9a2b13e) | **Weaker,** by another reader: it passed without the rule that a deep backlog shows a batch. It now has a batch that only that rule shows. |
| The founding model's refutation of `FreshRoll` | Sound. It searches three orders for its counterexample, as tickets rule out the one with two. The budgets of the real rules are unchanged. |

## After 2154f98

Another model, which wrote none of them, read these changes up to 9ed66c1.

| Test | Verdict |
|---|---|
| `TestLongReadBesideAWriter` (9ed66c1) | **Not acceptable, and restored.** The test was right: its client's 5 s had caught [a late answer](../bugs/load/long-read-is-answered-late.md), and 90 s hid that. The script that was to stand in for it is not run by CI. |
| `founding/order_test.go` | As strict. Its room can now have a gateway, and no check changed. |
| `group/carry_test.go` | As strict. A loop became a function. |
| `sim/moved_regions_test.go` (ec18094) | As strict. A helper was split, and its callers run the same 8 s. |
| `TestAStopSplitsNoBatchForOpeningLikeIoredis` | **One case is reversed, with the product.** A deep backlog that ends where a request does at every look was a batch, and is now ioredis, which is closed. A pipeline that looks so is a [known bug](../bugs/clients/stop-refuses-older-ioredis.md), with a test that is expected to fail. The other cases are stricter, and two of them differ only in the backlog's depth. |
| The rest of `server/parting_test.go` | As strict, or stricter. `TestAStopWaitsForATransaction` has go-redis in place of redis-py, which has two tests of its own. |
| `TestRefusalsRepeatAndReorderNothing` | **Looser, and left so.** The audit is the same, and so are the events that it needs. But it would not notice that they came three times as slowly. They come by chance, and runs outlasted the old 5 minutes, so that limit cannot be put back without failing now and then. |
| `operator/second_upgrade_waits_for_folders.py` | Sound. The finder's demand cannot be met: the same rosters and folders arise when a cluster comes up on copies from before its upgrade, and that must wait. It still demands every balance. |
| `operator/far_region_is_taken_for_silent.py` | Its longer links are harder. **It passed when nothing was served in its 8 s,** as happened on a busy machine. It should wait for answers, but a version that did was stopped after 110 s, and was not kept. So its passing shows only that nothing old is served in that time. |

## The rules for folders

Another model, which wrote none of them, read the changes of 63f87b4, 07b06f1, 1741121, 42ee119, c420e93, afc008f and fa301ac.

| Test | Verdict |
|---|---|
| `TestAGatewayDialsNoAddressOfABackupsThatItHearsOfLate` | **Removed while it still failed, and restored.** `restore-folders` avoids its case, but a copy by hand does not. |
| `TestANeighbourRemovesOnlyMarksThatHaveLongBeenUnused` | **Passed when a neighbour removed a stopped node's marks at once.** It now starts a neighbour while the node is stopped, and fails without the fix. |
| `TestARestoredNodeIsRefusedAtTheAddressesInItsBackup` | Stricter. Its new case fails without the founding in the handshake. |
| `TestAClusterMovesOntoCopiesWithoutAnOrder`, `TestARestartOfAllThatALostRegionLeavesNeedsNobody`, `TestTwoRegionsThatRestartTogetherWaitForAThird` | Reversed with the product, and as strict. Each demands the wait, the status and the data after the order. Moving or restarting one region at a time is now tested to need nobody. |
| `renewals_test.go` | Sound. The lost region of two is no longer rebooted beside the other, which has a test with orders. One lost disk in each is new. `TestTwoRegionsMissTheirVolumesInTurn` puts both regions' folders back, where it took either: so it no longer shows that one region's are enough. |
| `NeedsNobody` in `returning` and `renewing` | **Weaker, as the rules are.** The first now follows almost from its definition, and the second says nothing of two regions. For those, only the simulation shows that a lost region needs nobody. |
| `all_return_to_their_originals.py`, `two_regions_move_and_return.py` | As strict. The order is given for the move only, and not after the fault. The first no longer shows a return without any order, which `TestAClusterThatMovedWithoutAnOrderServesNothingOldOnItsReturn` now does. |
| Both drill scripts | Sound. The old steps remain as `--by-hand`, and a drill must now confirm writes. By default the one without a node shows only the command's refusal, and no Go test would notice that refusal's loss. |
| `TestTheManualsRestore` | Stricter: no order, no new key, and a token that names nothing lost is refused. The wait for copies by hand has its own test. |
| `TestRevertedMachineVouchesForNothing` | Sound. The new rule would have hidden its fault. It cuts a region off instead of restarting it, and still fails. |
| The tests of visits, the refusal without a cache (also in `two_regions_without_their_notes.py`), `TestFoldersThatOnlyWaitedDoNotHoldUpTwoRegions` | Gone with what they tested. Two regions now wait whatever their caches say, and that script's fault is unchanged. |
| Six copies at once, in `TestAFolderDoesNotPassForItsCopy` | That now takes an order. Originals that return after it are tested only by the script above. |
| `TestAnOldTableOfTheSameSizeIsNoticedAtAnUpgrade` | Replaced by a test on a cluster, as the fix compares replicas. The store alone still cannot tell. |
| The simulated operator | It vouches only with two regions, of which one has lost two disks. No checker changed. |

## Not yet checked by a second reader

| Test | Change |
|---|---|
| `requests/long_read_is_answered_late.py` | Its writer deletes collections in the read's slot, so that it fails without the fix in place of now and then. It holds the same 1.8 s, and now checks the replies. |
| The server's rig | It gives dear reads an hour, as they had no deadline before. `TestADearReadIsRefusedAtItsDeadline` has the real one. |

## The cutoff and the single primary

Another model compared v0.6.0's `libraries_test.go` and `sole_test.go` with the tests that took their place.

| Test | Verdict |
|---|---|
| `TestGoRedisIsNotCutOffWhileItSharesAConnection` | **Had no successor.** It is back as `TestAnOldCallOnASharedConnectionCostsANewOneNothing`. |
| `TestABatchThatIsCutOffWaitsInNoLine` | **Its successor sent 1,000 requests, which fit in one read.** It sends 20,000 again. |
| `TestAnUnknownLibrarySeesOnePrimaryInEveryView` | **`CLUSTER SHARDS` was no longer asked without cluster ports.** It is again. |
| The cutoff by go-redis's version, and the patient go-redis | As strict in `deadline_test.go`, where the version no longer matters. |
| Those of packet sizes, replicas in slot maps, fallbacks and the spreading of hosts | Gone with what they tested. |
