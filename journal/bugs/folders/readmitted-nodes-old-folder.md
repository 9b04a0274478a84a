# A readmitted node's old folder passed for its latest

Found by a model, testing data folders on real clusters.

## How it showed

In each of two regions a node died, was replaced, and later got its replica back on a new machine. After a power cut its first machine booted, and the other holder of the last writes lacked its folder. All 20 balances were old, and nobody had given an order.

## Cause

Only the third member can tell such a folder from the latest, and a node that returns as a learner skipped both things that it needs.

- The learner had only its leader record the new folder.
- Members dropped their records of former members. The new folder then counted from one again, and ranked below the old.

## Fix

A leader promotes a learner, and removes a voter, only once all who stay have synced what it knows of each other's folders (`group/witnesses.go`). It asks with the messages of rejoining, so no format changes.

A learner takes an epoch above all that its cell has seen. For that, members keep the record of a former member for as long as it is the highest. Earlier releases have dropped such records already, so learners' counts also begin at 2²⁰.

| Option | Verdict |
|---|---|
| Keep every former member's record | The note is logged five times a second, and holds at most 127. |
| Count from the members' version | It leaves room for only so many changes of folder between two moves. |
| Have the other regions record the learner | With two regions, their record may be in the missing folders too. |

## Cost

A move waits while a voter that stays is down. It goes on once that one is back, [drained or counted as lost](../replication/move-waited-for-a-dead-member.md).

## Tests

`TestAReadmittedNodesNewFolderOutranksItsOldOnes`, `TestNoLearnerVotesUntilAllWhoStayKnowItsFolder`, the seeds of `TestAnyOldFoldersReturn`, and `folders/readmitted_nodes_old_folder_passes.py`.

For a while that script resumed the paused member once the move had waited, and so no longer tried the bug. It now leaves it paused until the power cut, and also hides the folder of the member that had yet to leave. v0.7.0 fails it with 20 old balances.
