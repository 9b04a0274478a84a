# A new release rewrote the folder of a running node

Found by a model, testing the operator's tools.

## How it showed

The new program was started on the volume of a running v0.3.0, with ports and shared memory of its own. It exited, but had rewritten `identity` and moved the live store. All six running nodes died at their next checkpoint.

## Cause

A folder had no lock. Only the ports and the marks guarded it, until Pebble's lock was met, after the claim.

## Fix

A node locks its folder, its store and its log before it writes anything (`anchor/lock.go`). Before it claims an earlier release's folder, it also looks for a lock on any Pebble there, which is all that those releases hold.

A node of v0.4.0 or v0.5.0 that has no replica holds no lock, and so is not noticed. It has no data either.

## Cost

None.

## Tests

`TestAFolderIsTakenOnce` and `TestAFolderThatAnEarlierReleaseIsUsingIsLeftAlone`, in `node`.
