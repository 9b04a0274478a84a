# A stale folder passed for its node's last

Found by models, testing [copied folders](copied-folder-passes-for-its-original.md) on real clusters.

## How it showed

After a reboot, status said healthy, and up to 100 of 100 confirmed balances were old. No folder was lost, and nobody gave an order. The nodes had come up on:

| Folders | Which passed, as |
|---|---|
| Copies that had been made beforehand, and never served from | Any copy was taken for a move, however old it was. |
| The originals of a whole cluster that had moved onto copies | Nothing that ran had seen the copies. |
| Stand-ins that had served while a shard was idle | The volume still covered the stand-in's mark, and so took over its stint too. |
| Clones of a device, or copies from before an upgrade (in the simulation) | They have their original's imprint, or none. |

## Cause

Folders were told apart by what they were, and only when a node changed them. Two that are alike differ just in which was served from last, and after a reboot nothing said so.

## Fix

The machine says so. After each start, a replica that has caught up syncs a higher *shift* to its log, and then notes it in the node's *roster*, in its user's cache (`marks/roster.go`). A folder whose shift is below the roster's has forgotten, like one that is behind its mark. The folder goes first, so no crash blames it. A copy that is made and used at one stop has the last shift, so a move needs no order.

Marks also stop vouching when the folder's imprint changes (`Tie`), which mends the idle stand-in without a roster.

## Cost

A restore on the same machines now needs its `declare-lost` after a reboot too, as do old disks in two regions at once. `vouch` is refused beside such a disk. A file for each node outside `dir`, which is synced in the background after a start, and six bytes in each replica's note in format 5.

## What failed

All on paper:

- One count for the node, as in [clusters of two regions](../regions/two-regions-in-turn.md). A shard that goes on in stand-ins would make the volumes old for a shard that waits for them.
- A new stint at every start. A whole cluster that goes back takes that record along, and every reboot would count against a member until it has caught up.
- The device's serial number in the imprint. Many devices have none, and it shows neither a stale copy nor a whole cluster's return.
- One roster for all of a node's `dir`s. A cluster that is started from a backup beside its source would make that wait.

## Still open

The first of these has since been fixed: see [where a folder counts](../../decisions/where-a-folder-counts.md).

The roster speaks only for its machine and its `dir`. On another, or where the cache is lost or [could not be written](unnoted-folder-is-blamed.md), only stints tell folders apart. They miss a clone, a stale copy, and a whole cluster's return. In that last case every running machine is as after a long power cut, so no rule can tell.

A copy that is made while its node runs has the last shift until the next start, and so has any in the moment before the roster is synced. Such a one is an old disk, which only marks can show.

## Tests

`shifts_test.go` in the simulation, `roster_test.go` in `marks`, the rule `Roster` in the model `forgetting`, and in `operator/`: `stale_copy_passes_for_the_last_folder.py`, `all_return_to_their_originals.py` and `idle_stand_in_passes_for_the_last_folder.py`. `TestAFolderDoesNotPassForACloneOnAnotherMachine` was expected to fail, and now passes. A script of the idle stand-in in the simulation passed without the fix, and was dropped.

`TestTheManualsRestore` now demands the wait, and gives the order, after a power-off too.
