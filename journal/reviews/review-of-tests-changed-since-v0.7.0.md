# A second reading of the tests that changed after v0.7.0

Models that had written none of the fixes read each change to an existing test or script. Most were as strict or stricter. These are the ones that stay looser, and why.

| Test | How it is looser | Why |
|---|---|---|
| The three scripts `upgrade/old_gateway_*` | A refusal passes, and the gateway that cannot restart is upgraded first. | [Such gateways are now refused](../bugs/clients/old-gateways-and-sessions.md). The scripts demand that the order and status name them. |
| v0.7.0's folders in `TestFoldersOfEarlierVersionsOpen` | They take `declare-lost`, and their tokens must be refused. | They know that unpacking has moved them. The rolling upgrade of the real release shows that they need no order in place, and that a session lasts. |
| A dev cluster's start | It confirms a move if any leader asks, and not only the first node. | It hung if that node was a follower. Tests that forbid the order read the logs. |
| Earlier releases' folders beside an empty region | That region's own folders may be declared lost. | [It now waits for them](../bugs/folders/old-folders-beside-an-empty-region.md). |
| `TestTakeoverOverVerySlowLinksNeverStalls`, expected to fail | One seed must end in 20 s, where 400 were searched for one over 30 s. | All now take about 29 s. Once it passes, search the seeds again. |
| `import/export_of_a_stream_crashes_valkey.py` | `DUMP` may refuse the value. | No encoding of it suits every server. |
| Two tests of scripts' errors | They expect a limit of 1.2 s. | [BullMQ needs it](../bugs/clients/bullmq-never-finishes-a-job.md). |
| redis-py in `test/clients` | It need not go straight to leaders, nor outlive the killing of all its nodes. | It is now given one node. |
| The bound of 80 ms on a write at a handover | It is 140 ms. | Early writes were taken out. |
| The comparisons of a cluster with Valkey | Their connections are `patient`. | [A long pipeline is rightly refused](flaky-tests.md) otherwise. |
| `TestRefusalsRepeatAndReorderNothing` | Its flood ebbs after 50 rounds, once each client has committed through it. | [The rest came by luck](flaky-tests.md). The reader asked for the commit. |
| `TestEqualDisksFillTogether` | Its deletes have no timeout of their own. | A `patient` client should have none. |
| Four tests in `test/clients` | They retry an error, but no wrong result, if the test's own process stood still for 1 s. | Nodes refuse what waited through a pause. |
| The rig of `internal/redis/server` | It notices only the pauses that a test makes. | One test keeps the real limit. |
| `clients/ioredis_timer_turns_back.py` | Without cluster ports, the client may be turned twice. | That variant always failed. It now demands directly that nothing runs unguarded. |
| `TestADeadStreamHoldsUpNoOther` | With cramped logs, it waits until the shard has stored its feeds' progress, before the kill. | Its restart otherwise overran a log of 8 KiB, which is rightly a gap. |

Two limits of new tests had no good reason, and are gone. The simulation's `drawEpisode` readmitted a node only as an episode's last step. Most scripted runs were dated 2008, where generations ignore the date. Now only one seed in three is, which showed [one late failover](../bugs/load/overloaded-failover-is-late.md).

`TestThePreviousReleaseIsUpgradedAndPutBackWithoutAStop` failed once on [work that did not land](work-that-did-not-land.md). That has not been reproduced. The test no longer prints a line for each stop, which had buried its cause.

## From 5fdd89ba to 1ecede5a

Each change to an existing test, script, checker or simulated fault was read by a model that did not write it. The verdicts come from reading, not from runs. The samples in `testdata/formats` were not read. What is not listed only gained cases or was refactored.

### Looser than they need be

| Test | How it is looser | What would be as strict |
|---|---|---|
| `TestAnyOldFoldersReturn` | Once clocks have gone back, any replica may stop on a conflict while folders are hidden, in every later episode too. | Only a given-up folder may stop. Check which node does, as `returnRegion` does. |
| `TestAnOrderGivesUpSuchACopy` | It drops the audit of all earlier receipts. | The order does give up confirmed writes. Keep the receipt from before the old disks. |
| `TestEveryListedMomentIsExactOrTheDamageIsNamed` | A lost list of erasures need not be named if its segment was never stored. Such a seed then tries no other list. | Nothing refers to that list, so the old test was wrong. Leave such lists out of the draw. None of 48 draws met one. |

### Looser, with a reason

| Test | How it is looser | Why |
|---|---|---|
| Bulk loads in `test/clients` | 2,000 confirmed writes count as progress, even if no pipeline is confirmed whole. | An overloaded node may refuse a part of each. The bounds on the counts are unchanged. |
| `TestATransactionThatAMapHasPartedFromItsWatchIsRefused` | The other client connects before the `WATCH`. | The old test was right, and [a fix](../bugs/clients/a-watch-was-lost-unnoticed.md) gave that behaviour up. Its case is back as `TestANewClientsTransactionRunsBesideASilentWatch`, expected to fail. |
| `links/names_move.py`, two tests of addresses in `internal/node`, and two deleted tests of the resolver | A restarted gateway need not serve while name servers are silent. It must now never reach the original cluster. | The old tests were right, but gateways [no longer save addresses](../bugs/clients/gateway-stays-without-name-servers.md). `links/restart_needs_the_name_servers.py` keeps the demand, and is listed as failing. |
| The simulation's scripts | One seed in three is undated, where two were. Those with one seed have no undated run. | Real clusters are dated. Faults of ordering without a clock get fewer runs. |
| `TestOverloadedFollowersStillReplaceADeadLeader` | It keeps its old dates, and so escapes that change. | Its bound is the same. [Other seeds are late](../bugs/load/overloaded-failover-is-late.md), which a test that is expected to fail shows. |
| `TestRegionsComeAndGo` | Every ninth seed has one dark region, in place of clients and random faults. | Passing faults never showed [that stall](../bugs/regions/region-dies-as-another-joins.md). The default seeds, 1 to 4, are unchanged, and never draw it. |
| `TestEpochsFarAheadThatWereForgottenOutrankNobody` | It has 3 seeds, where 40 were searched. | It must now pass. The same script shows the loss in format 6 with one seed. |
| The simulation's `drawOrder` | With over two regions, half the draws return a whole region in place of single folders. | It also draws repeated orders and wrong clocks. An order on an old folder with its old machine and note is no longer drawn, with no reason given. |
| Two tests of imports from Homestead | One runs only with `--tag`. The other no longer resumes without a token. | Both gained cases, with no reason given for the lost ones. |

### Changed, and as strict

| Test | Change and reason |
|---|---|
| The simulation's crash | It tears a sector of the real log, and not one byte, [which was damage](../bugs/storage/simulated-crash-left-damage.md). Another fault still draws the byte. The sector is inverted, where a real tear leaves old bytes or zeros. |
| `TestANewLaneIsLeftToItsRegionForAWhile` | [A founding now waits](../bugs/folders/founding-outran-a-region.md) for a late region. The old assertions hold for `start-empty`. |
| The tests of rosters that cannot be saved | Writes must wait, where the roster had to vouch for nothing. |
| `TestACursorBeyondALaneThatStartedEmptyIsRefusedWhateverItsEpoch` | Only a fresh leader refuses a far higher cursor. Another test demands `Unavailable` of other replicas. |
| The test in `kin_test.go` that an earlier release is called | It gains a precondition, as its old expectation was the bug. |
| `expectNoFewer` | It wants the last write's id, in place of a count. |
| The test of clones amid an upgrade | It must now pass. The case that is expected to fail is now that of stale copies. |
| `TestAStagedCopyThatIsKnownToBeDamagedIsMadeAgain` | It aims its damage at the copy, and not at the empty bank. |
| `TestAFolderCountsOnlyWhereItLastServed` | Each case gets the first start's stamp back. |
| `TestRestoringOrErasingAUserLeavesSendsAlone` | It passes `--break-sends`. The refusal has its own test. |
| `TestASendRunsOnceThroughErasuresOfBothSides` | The receiver's clock is 2 s behind. It had relied on a send reviving an erased user. |

Three loosenings were undone. redis-py's bulk load has 120 s again, and not 1,000, so the test of planned steps [does not pass with `-every-step`](../leads.md). The rosters' test checks `OpenRoster`'s error again. `clients/ioredis_leaves_a_key_unprefixed.py` accepts no refusal, and is listed as failing again: its fix was taken out, with that fix's own tests.

### From 675d569f to 5fdd89ba

These had no second reader before. None is looser.

| File | Verdict |
|---|---|
| `command/senders_test.go` | A test that was expected to fail is deleted. The fix purges the sender's shard after an upgrade, and `TestAShardThatSentBeforeAnUpgradeIsPurgedAfterIt` demands its tombstone. |
| `command/patterns_test.go` | As strict. A script with forged patterns is now refused at its sender, and nothing of it may be sent. |
| `restore/chosen_test.go` | The same assertions, and three more tests. |
| `server/route_drain_test.go` | Stricter: the old case, and the same in one batch. |
| `dev/ready.go` | Stricter. Only a region that asks for `declare-lost`, and awaits no member, gets it. |
| `lib/kube.py` | It also runs the controller of disruptions. |
| `restore/resumed_whole_restore_leaves_a_fence.py` | Stricter. It interrupts at the user's own fence, as the cluster's would trigger it too soon. |

### Since that reading

`TestAnyOldFoldersReturn` now lets only the nodes on old folders stop. These changes have had no second reader:

- `TestAFirstTransactionIsRefusedIfTheWholeRegionHasRestarted` restarts both nodes together. It had restarted them in turn, which no longer counts, as that had refused transactions at every rolling restart.
- `send_asyncio.py` [takes a `TypeError` for an unknown outcome](../bugs/clients/asyncio-sender-dies.md).
- `replication/stale_floor_after_lost_writes.py` first takes the one `BADTOKEN` that an open connection gets after an order.
- `operator/drill_without_one_node_joins_production.py` ignores errors as it cleans up.

The other tests that were looser than they need be are strict again. `TestAnOrderGivesUpSuchACopy` keeps the receipt from before the old disks. `TestEveryListedMomentIsExactOrTheDamageIsNamed` leaves stray lists out of its draw, and excuses no loss. The three lost cases are back: an import from Homestead without `--tag`, a resumption without a token, and old folders on their old machines with their notes. That last is drawn as it was at first, without an earlier order or a whole region's return. With those it fails, as such machines may ask for no order, and so [pass for the latest](../bugs/folders/snapshots-from-the-latest-run.md#what-is-left). It passed 350 seeds.

### From 9867f2cb

Models that had written none of these changes read them. Tests that only gained cases are left out.

| Test | Change | Verdict |
|---|---|---|
| `TestAGroupThatWasLostWithItsFeedResumesWithAGap` | After a restore, a new group that resumes must get `GAP`. | The old test was right. That behaviour was [traded away](../bugs/events/restarted-consumer-misses-a-new-feed.md#a-group-that-is-younger-than-the-backup), and the manual says so. |
| `TestAValueTakesFormat7OnlyIfItHasTo` | One value had two new fields, so neither was pinned alone. | It was looser, and has its old case back. |
| The simulation's operator | It empties the folders of an earlier founding that had no write on record. | Looser, and rightly, as the runbook has the operator do so. |
| `unmountAddedRegion` | The notes return with the folders. | Its check of safety is the same. Without the notes, such folders look just like snapshots, and must now wait. |
| `outrankForGood` | The old disk comes 10 s late. | The old fault is now served, which a new test demands. |
| `operator/unwritable_cache_blames_the_last_folder.py` | A node must not catch up until its note is mended. | The old script contradicted the manual. |
| `import/import_through_one_node_never_finishes.py` | It wants a refusal, and then success with `--keys-only`. | The old one accepted the loss of `ONCE` ids. |
| `TestFormat6GetsNoNoteOfAFeed` | Deleted. | Format 6 no longer takes a whole restore. |
| `restore/restored_buyer_gets_money_back.py --old` | Before `finish-upgrade`, all are refused without `--break-sends`. | That is the new rule. Its second half still tests the finding of sends. |
| The tests that search a history bucket | They decrypt the objects, and fail on one that they cannot. | As strict. |
| `queuesOnly` | It ignores a report's digest, which now has a random epoch. | All else is still compared. |
| `events/feed_goes_silent_after_an_order.py` | It waits 40 s, from 30. | No promise bounds that. |
| `TestDeviceHasBadSectors` | It waits for the node to log each value before it kills it. | The old test [assumed what is not promised](flaky-tests.md#a-log-without-the-spoiled-value). Its checks are the same. |
| The two tests of a closed node's greetings | One test replaces them. | The rules that they pinned are deleted. |
| `restore/restored_folders_keep_an_erased_users_sent_values.py` | It waits 700 s, where its finder waited 180. | Looser, and rightly: a correct run took 221 s, and the promise is a day. |

`TestAnImportCountsAsASend` replaces a test that pinned a bug, and no longer asserts by itself that an import lowers no counter.

Another model found three more scripts as strict as before. `clients/drain_repeats_ioredis_writes.py --stop` waits for its node to end, which takes 2.2 s, where it had tried to start it after 2 s and so left it down. `clients/shop_sells_what_was_removed.py` keeps its cookie if an answer sets none. `operator/restore_drill_joins_production.py` ignores errors as it cleans up.
