# Two regions missed their volumes in turn

Found by a model, testing [replaced folders](../folders/replaced-folder-passes-for-the-last.md) on real clusters.

## How it showed

In a cluster of two regions, east served from beneath its mount points. After a reboot east had its volumes, and west lacked its own. Status said healthy, and 100 of 100 confirmed balances were absent.

## Cause

Only the other region records that a whole cell has changed folders, and its folders were the missing ones. Every folder in use was just as one lost region leaves them, which must need nobody.

## Fix

What the folders cannot know, their machines can. Before a node of such a cluster first acknowledges anything from a folder, it syncs that folder's id and a count to its user's cache (`marks/visits.go`). Each replica notes the count when it catches up. One that finds a later count on the same machine has been *away*, and beside a cell that lacks its folders it is awaited like one that has forgotten.

A model that tested this took the note away, and the loss was back. Under v0.5.0's unit it could not be written, which cost only a warning, and a container lost it at each start. So a node that cannot write it refuses to start, as `--check` says, or stops. And a replica whose machine has no note of its last visit counts as away. That includes the folder of an earlier release, which has had none.

## Cost

A file of 60 bytes outside `dir`, and one sync of it for each change of folders. The count is a node's, so a shard may wait for folders that served only other shards. Three fields in format 5. If one region is lost just as the other restarts on new machines, in new containers or for the upgrade, that takes an order.

## What no rule can do

This proved wrong, as the second run below may wait. Both now do, and the visits are gone: see [where a folder counts](../../decisions/where-a-folder-counts.md).

Let two or three of east's members serve on *other machines*. They then return to their first machines and folders, and west starts empty. Compare a run in which all stop just before east's move, and west's disks are destroyed. Each running folder, each machine's memory and each file outside the folders is the same in both, as none of them ran in between. The second run must go on by itself, so the first does. Refusing east's move instead would refuse one lost region too. The model `renewing` finds the run, and `TestARegionOfTwoReturnsFromOtherMachinesAsTheOtherLosesItsVolumes` is expected to fail.

The folders that were passed over are noticed when they return, alone or together. Their data is set aside, or their replica halts with it, and status names either (`TestFoldersThatTwoRegionsWentOnWithoutAreKept`).

## Why a lost region and a lost disk still wait

Two scripts empty one region of two and one disk of the other, and passed before that needed an order. The same disks are left if one member served on another machine while a second was down, and returned as the third and the other region lost their volumes. A confirmed write is then in missing folders alone. So the wait stays (the rule `Hidden` in that model), and the scripts give the order that status names.

## Tests

`TestTwoRegionsMissTheirVolumesInTurn` and its variant on new machines, `TestANodeOfTwoRegionsMustBeAbleToNoteItsFolder`, `TestAVisitLastsUntilTheNodeStaysOnAnotherFolder`, and the rule `Visits`.

## What failed

- Counting at each start. A folder that only waited then made the real one suspect, and putting one region's folders back no longer ended the wait.
- On paper: keeping each shard's stint on the machine. Every restore of a backup would need an order.
