# Following status only swapped which shards waited

Found by a model, testing missing folders on real clusters.

## How it showed

Volumes went missing in two steps, in two regions. Some shards went on beneath the mount points, and others waited for the volumes. Restarting all the nodes that status named made the others wait, round after round.

## Cause

A folder is a node's, but each shard has its own last one. Changing two regions' folders at once gives the shards that were serving two cells with amnesia.

## Fix

Status asks for one region's folders, offers the others' as alternatives, and says to ask again after each region. A shard that serves takes any change in one region by itself, and a waiting one loses a cell with amnesia. So each round gains, and costs nothing.

## Test

`TestStatusEndsTheWaitOfShardsThatServedFromDifferentFolders`.

## What failed

On paper: naming the folder's id. Two shards would then ask for two folders of one node at once, with no word on the order.
