# Removing each rule

## The problem

A rule that no test needs is either useless or untested, and a passing simulation cannot say which. So each rule of the protocol was removed once, in a copy, and the tests of `internal/core/lane`, `internal/core/group` and `internal/lab/sim` were run. The two disk syncs were run against their own packages' tests.

## The results

Every removal fails a named test. The table gives the one written for the rule, and how many tests failed in all.

The last column is how many random seeds failed too. A plain number is out of 200, before the simulation had its traps and its watch. Where none failed, 400 were run after those were added, which gave the number after the arrow.

| Removed | Where | Fails | Tests | Seeds |
|---|---|---|---|---|
| **Writes** | | | | |
| A write sees the lane's unapplied writes | `desk.commit` | `TestConfirmedWritesSurviveAPowerCutEverywhere` | 15 | 197 |
| ...and its unapplied handoffs | `desk.run` | `TestDeathAtEachStepOfAHandoff` | 6 | 116 |
| Final only if the batch ends in its sender's epoch | `confirm` | `TestOnlyABatchThatEndsInItsSendersEpochIsFinal` | 1 | 0 → 0 |
| No batch from below the promise | `State.accept`, `Envoy.take` | `TestSealFencesLowerEpochs` | 7 | 2 |
| The preceding entry's epoch must match | `State.accept`, `intake.follows` | `TestBatchNeedsThePrecedingEntryByEpochAndPosition` | 1 | 0 → 2 |
| Accepting a higher epoch seals | `State.accept` | `TestAcceptingAHigherEpochSeals` | 2 | 0 → 0 |
| Fetching from one seals | `State.accept` | `TestFetchingFromAHigherEpochSeals` | 1 | 0 → 0 |
| A sealed owner appends nothing | `State.accept`, `Envoy.Applied` | `TestSealedOwnerAppendsNothing` | 1 | 0 → 0 |
| A seal drops no entries | `State.Apply` | `TestEntriesAreDroppedOnlyForTheirReplacements` | 6 | 22 |
| A batch without a conflict drops none | `Log.extend` | The same | 2 | 3 |
| **Takeover** | | | | |
| The seal | `Envoy.seal`, `payConsent` | `TestConsentWaitsForTheSealToBeDurable` | 18 | 126 |
| Consent waits for the seal's commit | `payConsent` | The same | 1 | 0 → 1 |
| All cells but one must consent | `takeoverQuorum` | The same | 2 | 5 |
| Consent waits for the lease to end | `payConsent` | `TestConsentWaitsForTheLeaseToEnd` | 1 | 0 → 0 |
| The taker seals itself first | `advanceTakeover` | `TestTakerSealsItselfFirst` | 1 | 0 → 0 |
| It adopts the highest log | `onConsent` | `TestTakerAdoptsTheHighestLog` | 2 | 10 |
| It writes only once its opening is applied | `Envoy.Tenure` | `TestTakerWritesOnlyOnceItHasAppliedItsOpening` | 3 | 26 |
| **A replica that restarts** | | | | |
| It asks the others at all | `group.New` | `TestOldDisksGiveNoOldAnswers` | 4 | 12 |
| It hears from both | `concludeRejoin` | `TestReplicaVotesOnlyAfterHearingFromBothOthers` | 3 | 0 → 8 |
| It takes the highest term | `concludeRejoin` | `TestRejoinedReplicasVoteInTheHighestTermIsSpent` | 1 | 0 → 0 |
| Its vote in that term is spent | `startRaft` | The same | 1 | 0 → 0 |
| It votes as if it held the best log | `concludeRejoin` | `TestOldDiskDoesNotOutvoteTheOnlyCopy` | 2 | 0 → 1 |
| **A cell that may have forgotten** | | | | |
| It notices | `concludeRejoin` | `TestTwoUnsureMembersStartANewGeneration` | 4 | 9 |
| It waits for every other cell | `roundOver` | `TestCellInDoubtWaitsForEveryOther` | 2 | 0 → 3 |
| Only answers to its nonce count | `onReport` | `TestRecoveryCountsOnlyAnswersToItsOwnNonce` | 1 | 0 → 0 |
| It acknowledges nothing meanwhile | `onBatch` | `TestCellInDoubtNeitherAcknowledgesNorConsentsNorGrants` | 1 | 0 → 0 |
| It consents to nothing meanwhile | `onBid` | The same | 1 | 2 |
| It learns the highest promise | `onReport` | `TestRecoveryRenewsAForgottenPromise` | 2 | 0 → 0 |
| It leaves its own epoch behind | `tickRecovery` | `TestRecoveredOwnerNeverUsesItsEpochAgain` | 1 | 0 → 0 |
| The others seal the new one | `onInquiry`, `payReport` | The same | 1 | 0 → 0 |
| It adopts the highest log | `onReport` | `TestRecoveryAdoptsTheHighestLogFinalOrNot` | 2 | 0 → 149 |
| **Syncs** | | | | |
| Raft acknowledges only after the sync | `Group.store` | `TestEntriesAreAcknowledgedOnlyOnceDurable` | 2 | 0 → 0 |
| The host syncs its log | `sharedLog.sync` | `TestConfirmedWritesSurviveAPowerCutEverywhere` | 5 | 114 |
| The log syncs its file | `wal/writer.go` | `TestPowerLossKeepsWhatWasSynced` | 3 | Not simulated |
| A checkpoint syncs its table | `lsm/tablefile.go` | `TestPowerLossLeavesAWholeCheckpoint` | 3 | Not simulated |
| **Reads and handoffs** | | | | |
| The staleness check | `leader.publish` | `TestCutOffRegionStopsServingReads` | 6 | 20 |
| A read needs the leader's lease | `leader.publish` | `TestPausedLeaderWakesUpDeposed` | 1 | 0 → 0 |
| The token check | `Cell.read` | `TestSessionReadsItsWritesInEveryRegionAtOnce` | 3 | 61 |
| Entries name the handoffs that they follow | `desk.commit` | `TestNewHomesWritesAreAppliedAfterTheHandoff` | 3 | 48 |
| They are applied in that order | `State.Next` | `TestEntryWaitsForTheHandoffThatItFollows` | 4 | 46 |

## What the zeros mean

Fifteen removals were never caught by a random seed. For all but two of them (the leader's lease and the early acknowledgement) the only failing tests assert the rule itself, on hand-made messages. They do not show a client being wronged.

Some of those rules are nearly redundant here, which is reasoning and not a proof:

- **Sealing on accepting or fetching.** A cell also seals when any beacon shows a higher promise, ten times a second. The rule matters only in between, or when beacons are lost and batches are not.
- **A sealed owner appends nothing.** Its entries would be fenced by every cell that the taker heard from, and it stops when its lease ends.
- **Consent waits for the lease.** The pre-vote already waits for it. The second wait matters when a lease is granted between the two.
- **The taker seals itself first.** It still proposes its seal before it asks anyone, and a local commit nearly always beats a round trip.
- **Acknowledging before the sync.** A cell that loses its unsynced entries has restarted, so it is in doubt and fetches them from the partner. Harm needs both regions to lose power within one sync.
- **A recovered owner's new epoch.** A recovered cell owns nothing until a takeover, which picks a new epoch anyway, unless its leader changes first.

The rest need a coincidence that the seeds did not produce, such as a restart between two votes, or an answer that outlives a whole restart. None was removed for good: each costs a line or two, and the case against it is an argument.

The wrong guess was that the promise checkers would do. A cell that skipped adoption altogether passed 200 seeds, because it caught up a moment later, before a second fault could make it matter. Checking that a serving cell holds all that it ever applied took that to 149 of 400.
