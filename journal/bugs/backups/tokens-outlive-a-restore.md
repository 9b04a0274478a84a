# Tokens outlived a restore, and a removed member

Found by models, reading the manual.

## How it showed

After a restore, a token for lost writes passed once its lane had grown as long again. A member that was removed kept a key that signs tokens.

## Cause

A token holds positions, which a restored cluster uses again. The manual had no steps for a restore, and none that replaced the key.

## Fix

[The steps](../../../docs/operating/restoring.md) replace the key, and so do those for removing a member whose host was broken into. A restore cannot be told from the data alone: after a reboot, nothing on the nodes remembers the later history.

## Cost

Every session starts again.

## Tests

`TestTheManualsRestore`, in `cluster`, follows the steps with and without a reboot.

## Later

The key is now [derived from the founding](../replication/token-outlives-its-writes.md), which a restore replaces.
