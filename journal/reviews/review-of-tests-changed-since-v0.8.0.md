# A second reading of the tests that changed since v0.8.0

Each change was read by a model that had not written it, and compared with what the test asked before.

## With the fixes of losses

| Tests | Verdict |
|---|---|
| Consumer groups, in `command` and the Go client | Stricter. Every resumed group must now get `GAP`, and three expected failures are plain tests. |
| Sends around an erasure | They wait out the 2 s in which an erased tag now takes no send. That is the new rule, and the send before the erasure must still fail. |
| Another cluster's backup | As strict. Each case that was once restored or guessed must now be refused, and the keys are read afterwards. |
| The backup that is restored into another shape | As strict. Each moment goes into a new cluster. |
| `marks` | As strict. Ids are compared with the real ones, and a deleted note is a new case. A new container on one boot now counts as moved, which is the fix's cost. |
| A flipped bit in a folder's identity | Slightly looser. The one flip that spells a later format is refused and no longer mended. |
| Saved clusters up to format 5 | Their tokens must now be refused, where they had to pass. Their data is checked as before. |
| ioredis's prefix | Stricter. It covers sends, and has no expected failure. |
| `TestClusterClientsGoStraightToLeaders` | **Weaker.** go-redis and rueidis poll the slot map in it. On their defaults they now take a hop, which the known issues list. `TestGoClientsOnTheirDefaultsFindAMovedLead` has since been added, as an expected failure. |

## Three older scripts that seemed to ask for less

| Script | Verdict |
|---|---|
| `links/names_move.py` | It no longer asks a gateway to serve while name servers are silent, and forbids it to reach the old addresses instead. That is safer, and `links/restart_needs_the_name_servers.py` keeps the lost half as an expected failure. |
| `clients/ioredis_timer_turns_back.py` | ioredis 6.2 may be turned twice without cluster ports, and not once. No transaction may run unguarded, as before, which is what the script is for. |
| `operator/unwritable_cache_blames_the_last_folder.py` | A node must now stay out while its cache is read-only, where it had to catch up. That is less available, and in the known issues. It still needs no order after the power cut, and now also checks the writes. |

## With the speed work, splits, pub/sub and fields that expire

Every test from which a line was taken was compared with its former self. Those that only follow a new signature are left out.

| Tests | Verdict |
|---|---|
| `TestAPackedScriptRunsAtAHomeThatHasNeverSeenIt` | As strict. All three forms still run at a home with an empty cache, and now carry a user's name, as every gateway's do. |
| Imports of random commands, RDB files, and `import/follow_deletes_a_hash_whose_field_expires.py` | Stricter. No hash is excused any more, and each field's deadline is compared. |
| The differential test's times to live | As strict. The same 60 s of slack now holds for each field. |
| Kubernetes | As strict for a claim's class and zone. An upgrade now starts from v0.8.0 and deletes the StatefulSet, so none from v0.7.0's files is tested. |
| The store's model and its crowd of readers | Stricter. Half of the writes are deferred, beside a worker. |
| `TestRepeatsOvertakeAStalledStream`, merges, `TestNoRuleUndoesAnother`, `TestABusyRegionCatchesUpSlowlyButSurely` | Stricter. Each keeps its cases and gains some. |
| `TestARegionCatchesUpWithALaneThatOutrunsItsFetches` | Stricter. It was expected to fail. Its writes stop only after the region has caught up. |
| `TestOnlyAsManyLeadsEscapeAsThereIsRoomFor`, `TestASaturatedNodeIsHotAtAnyUsage`, `TestUsersStayAwayUntilTheLastShardHasCaughtUp` | As strict, for new rules. Each still names one exact outcome. |
| `TestAPartnersBatchArrivesJustBeforeABeat` | A batch may wait 2 ms for its beat, where it was 0.75. That is the change itself, and batches that come late are new cases. The limit on a write's wait in `TestBusyNodesSyncAtMostTwiceABeat` is the same. |
| `TestTheOtherMembersShareALeadersCells` | It now checks who is to lead, and no longer who campaigns first. `TestANodesCellsShareAnHeirButNotASuccessor` checks the outcome on a cluster. |
| The simulation's stalls | **A little weaker,** in the one run in six that has them. A stall of over 35 ms counts as a pause, so that node's answers may then be late. It was an answer after 1.808 s that led to this. No other check is excused. |
| The benchmark's load balancer | **Easier for the cluster.** Callers return in proportion to the nodes that pass, and no longer all at once. So a region's return cannot be compared with earlier runs. |
| The large model of a split | Smaller than as first written, which never ended. It has one write and no gap or outage. The small budgets have those. |
| `TestABusyLeadersLateProbesDoNotPassForACut` | As strict, for a new rule. A leader that still reaches some region has 350 ms, where it had 50. |
| The stages of a stop | Moved to `closing` with all their cases. |
| `TestAChildThatIsStartedTwiceKeepsItsSecondHistory` | **Weaker.** It plays one seed, where it played three. On a seed without a date the shard stops, which is safe, but no test now asserts that. It takes the loss of every folder and note amid a split, and the old ones' return. All three seeds have since been restored, the undated one as an expected failure. |
| The tests of a connection's input | Moved to `inbound`, and as strict. One has its own copy of the second that a request may wait, and so would not follow a change of that. |
| `TestADeadNodesLeadsSpreadOverItsRegion` | Unchanged, but **it sees less.** An heir that gives way before it serves is not counted as a handover. If it were, there would be four or five, against a limit of three. The limit of 700 ms without a write still covers what users notice. |
| `TestAStopHarmsNoStockClient` | New, and **eased after it failed.** Its redis-py halts for 200 ms, where it first did for 1.45 s. With such halts a stop can use up its two minutes, and `TestAStopWaitsForRedisPyHoweverItHalts` does not ask that it ends. That hid [a bug](../bugs/clients/halting-pipelines-outlast-a-stop.md). It now asks all that the first form did, and its limit of 100 s is an expected failure. |

## Failures on a very crowded host

A run of CI at cccc459f shared 32 cores with a load of 300, and was stopped after 20 minutes. By then these had failed: `TestClientsThatSendOnlyTransactionsOutliveANode`, `TestALargeWriteIsRefusedOnlyWhileItsLinksAreNarrow`, `TestStartsEmptySaysHealthy`, `TestANodeDiesOrFreezes`, and three tests of full disks. Those whose logs were read show syncs of over a second, leaders without a quorum and takeovers with no fault. None was changed. Two more failures were real: a test of `host` without a cluster, since mended, and seed 161 of `TestSeeds`, which is among [the leads](../leads.md#the-simulation).
