# Status asked for the folder of a node that had never stopped

Found by a model, testing the fix for [replaced folders](../folders/replaced-folder-passes-for-the-last.md), which caused it. The simulation met it too.

## How it showed

One member was down and a second got a new disk. While their recovery fetched data, another region was lost. That is one region and one disk, but the shard waited for an order about the third member too.

## Cause

No other founder could attest the third's folder, so the recovery renewed it to be safe. A renewal counts against every folder that has not caught up with that recovery, and this one never ended.

## Fix

A founder that is renewed only to be safe notes that in its folder (`Spared`, in `group/memory.go`). The renewal then counts against its other folders alone. Its stint stays as it was, so a member that knows of a later folder can still say so.

The note follows the second round, which is then repeated to carry the renewal. Any sooner, it [lost writes](../replication/unrecorded-generation.md).

## Cost and limits

Three fields in format 5, and one more round trip in a recovery with such a founder. A follower that loses power between the renewal and the sync of its note, at most a heartbeat later, is still named.

## Tests

`TestAnInterruptedRecoveryCostsASoundMemberNothing`, the script `operator/interrupted_recovery_blames_a_sound_node.py`, and the rule `Spared` in the model `forgetting`.

## What failed

On paper: sparing every member whose mark is unbroken. It may have served on another machine, and a reboot would bring the wait back. Raising the folder's stint would hide that it had been replaced.
