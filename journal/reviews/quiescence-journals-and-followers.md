# Quiescence, backup journals and followers' applying, tried on real nodes

A model that wrote none of it read the changes from `e1c26b07` to `988cb8cf`, and aimed scripts at what it doubted. Most ran on `988cb8cf`, several at once on four cores of a crowded host. **No write was lost, no answer was wrong, and no node crashed or hung.** It found [one bug](../bugs/backups/dead-writers-journal-is-unchecked.md), which is fixed. Only that bug's script is kept.

## What was tried

| Subject | Trial | Checked, and right |
|---|---|---|
| Idle shards | 136 faults, each after 3 to 4.5 s without a request: pauses of one to four nodes, cuts in one or both directions, kills, SIGTERM, wiped disks and power cuts. Reads were sent to paused nodes too. | 67,745 plain and strong reads at all twelve nodes, half of them of keys about to expire. 1,632 writes, each with a send. In half of the trials, also a feed, 255 messages and 58 blocked pops. Nine subscribers were closed, and eight pops got errors. |
| Idle shards on frozen disks | 28 freezes of one or two of a region's disks, some with its third node killed | About 3,600 reads, none refused. With homes held in place, writes resumed within 2.7 s. |
| Backup journals | 23 faults and a split: kills of nodes and of all, pauses, and a mock bucket that was down, slow, failed 30% of its requests, or stored failed writes up to 30 s late. One run copied every minute and pruned. An erasure followed each fault. | 297 exports at the latest and at random moments, against the writers' records. 39 runs of `verify` amid the faults. |
| Shrunken collections | Four hashes and sets, sorted or not, of up to 50,000 members, shrunk in 274 steps, with 13 kills and undone deletions | 67 scans across the steps, 73 whole reads, 15 copies, 6 dumps, 7 restores, a feed, exports and all digests |
| Going back to v0.8.0 | A set that shrank in each of six states, from v0.8.0 through mixed, new, put back and finished, under a scheduled backup | Contents and digests at every node. Both releases exported the backup until `finish-upgrade`. |
| Followers' applying | 720,000 transactions on values of 300 to 9,000 bytes, with patches and deletions, through 39 faults, 491 erasures and a split | Every reply against a model, with 86,000 repeats of old `ONCE` ids. Two of the three runs also compared the final contents and digests. The other's script gave a digest too little time. |
| Input that waits for a beat | 8,367 connections that sent pipelines in pieces to a node whose load came and went. A quarter closed their sending side. | All replies, in order, within 513 ms |
| `import --follow` | 16 cut-overs from a Valkey under 30 kinds of write, with killed connections, pauses, and clients that wrote to the copy | 14 exited with 0, and an independent comparison agreed. Two rightly refused. Four round trips through JSON lines. |

A split did not finish in 150 s under about 1,100 of those transactions a second, with `kept_log = "64MiB"`, as its copies began again. The manual describes that. It was not tried on the earlier commit.

## The recorder

Six runs passed every rule, with 2,856,700 requests. Four had twenty cores for about 70 s each, with kills, pauses, cuts, wiped disks, a flood and erasures. One had five nodes in each region and mostly clients that lose their `WATCH`, all 1,171 of whose transactions were refused. One upgraded from v0.8.0, went back and upgraded again. A seventh ran out of time before it gave a verdict.

**The rule of 1.8 s could be judged, and held** for 2,833,154 requests. The slowest answer took 1.72 s. The recorder itself stalled for at most 38 ms on twenty cores, and 114 ms on four. Only one run had large values, and none had over 60% of the clients.

## Doubts that were left

- `backup prune` leaves the journal of a killed `backup create --follow` for a day, and an erased user's last writes may be in it. The manual says that backups by command keep those "until you prune". The journal was seen to stay, but its contents were not decoded.
- A checkpoint's `uncloned` is said to mean one record of each `ONCE` id at most. A follower's unindexed memtable can now have several of an erasure's marker. That does no harm, as a lookup takes the latest deadline.
- No metric says which replicas are quiescent, so the trials assume that they were after 3 s. Nor was it shown that a collection's buckets moved, or that history files were collected.

Not tried: wrong clocks on idle shards, workers that share a blocked read, a whole restore from a journal, and real client libraries.

## Changed tests, read a second time

| Test | As strict as before? |
|---|---|
| `TestWhatAFloodLetsInIsQuick` | **No.** It wants 95% of capacity served, from 99%. The flood must end at 80% load, from 95%. The largest capacity is 100, from 200. It is stricter in how soon a flood is noticed. |
| `TestAFloodOnSlowMachinesCostsLittleThroughput` | **Not in all.** It is stricter at rates 25 and 60, but wants 19 at rate 21, from 20. Its check that all is served afterwards is gone. `TestRetriesKeepNoFloodGoing` has one at 92% load, and after 10 s where that had 2. |
| `TestABackupWithAHoleTakesANewCopy`, `TestABackupWithAChangedObjectTakesANewCopy` | **Not alone.** They do their damage just before a check, so their 20 s hold only then. `TestALossIsFoundInTimeWhenChecksHaveBecomeRare` holds missing objects to the manual's five minutes, at four phases. |
| The simulation's watch on leases | **No,** in seeds without dates, where it sees fewer of quiescent leaders' leases. The other seeds see all. |
| `TestASplitRefusesNoRangeForASecond` | Yes. Its upper bound is halved, and its lower bound only shows that the switch was met. |
| The tests of `core/watches` | Yes. None is gone, and most run in four layouts. The two that run only in format 8 had skipped the encoding. |
| `TestAFirstTransactionIsRefusedIfTheWholeRegionHasRestarted` | Yes, with `TestAConnectionThatHasOutlivedACellsNodesIsRefused` |
| `TestAStopWaitsForRedisPyHoweverItHalts`, the simulation's tests of pub/sub and of a child that is started twice | Stricter |
| redis-py's maps, loads behind a fence, the import's signatures, the full frame, and the coalescing loop | Yes |
| `one_shard_sends_asyncio_to_a_sick_follower.py` | Yes. Its old case must now pass. |
