# A founder that died early knew nothing of a stand-in

Found by a model, testing [replaced folders](replaced-folder-passes-for-the-last.md) on real clusters.

## How it showed

Two cells formed after a power cut, each with one member beneath its mount point, and a third member of each died just afterwards. Writes were confirmed. At the next start the first two had their volumes, while the other holders and the third region lacked theirs. Status said healthy, and 100 of 100 balances were absent.

## Cause

With several cells in doubt a recovery needs every member, but one that had been heard once counted as present. The record of the stand-ins was committed a second later, by quorums. All of those folders then went missing, so each cell seemed to lack just one.

## Fix

The leader's heartbeats name the members that a recovery renews. Each founder syncs a sighting of them (`Renew`, in `group/memory.go`). While another cell is in doubt, the recovery waits for all to have. So only the last cell to recover can leave a member unaware, and its record is then safe behind two other cells' quorums, whose absence shows.

## Cost

A heartbeat and a sync in such a recovery, and a wait for a member that dies before it. Two fields in format 5.

## Tests

`TestAFounderThatHasNotRecordedAStandInIsAwaited`, and the rule `Shared` in the model `renewing`.

## What failed

- Counting such a founder as absent made the other cells ask again. One recovery then ended late enough for a neighbour to take a new cluster's lane.
- Waiting for every founder to log the record, on paper. A stale founder takes no entries until it has a copy, which a damaged leader cannot give before it has recovered.
