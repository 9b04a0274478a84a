# The sweep deleted objects that other folders needed

Found twice by a model, testing the history bucket on real clusters.

## How it showed

- Twelve seconds after `start-empty`, every old object was gone. A follower's folder then returned, and what was set aside had under a third of the orders.
- A cluster was copied by hand to spare hosts, and given the `declare-lost` that it asked for. It deleted the real cluster's objects, which damaged two replicas in every region.

## Cause

A node's folder in the bucket is named after the node, and so is shared by all data folders that it has had, and by their copies. A node that was ready deleted whatever it had no stub for. That is right only if the cluster has gone on with that data.

## Fix

Both cases take an order that gives up data, and a shard records the date of its last. An object's name now has its shard, that date, and an *owner*. A data folder draws a new owner when it starts without being known for the latest.

A node deletes an object at once only if it had the stub, and is the owner. It deletes any other only if the shard answers with the same date. So the objects of wiped and removed nodes still go. The rest are listed in a file that status names.

A node may have no replica of the shard. It asks with two reads, as sessions from just before and after that date, which needs no new message. Names keep their length, so v0.7.0 reads them.

| Option | Verdict |
|---|---|
| A folder in the bucket for each data folder | Stubs would need a new format, and an earlier folder's objects would still have to be judged by shard. |
| Spare what was uploaded before the order | The real cluster goes on uploading after its copy's order. |

## Cost

After an order, such as for a move of the whole cluster, objects from before it are the operator's to delete, and no erasure reaches them. Nothing can tell such a move from a copy. `purges_due` counts them.

Status first said to delete them, as it does of data that was set aside. A model showed that a copy thus advised deleting the real cluster's history. The advice now says when to keep them: `storage/copy_advises_deleting_the_real_history.py`.

## What is left

- Clones of whole machines serve without an order, so they needed [a fix of their own](cloned-machines-deleted-the-real-history.md).
- An order about a single region dates nothing, and its nodes' old objects go. Every confirmed write is in a second region, which has kept it, so nothing in them is given up.

## Tests

`TestASweepSparesTheObjectsOfAFolderThatWasGivenUp`, `TestOnlyTheFolderThatUploadedAnObjectDeletesItAfterAnOrder`, and in `storage/`: `start_empty_deletes_given_up_history.py`, `copy_of_a_cluster_deletes_the_real_history.py` and `wiped_nodes_objects_go.py`.
