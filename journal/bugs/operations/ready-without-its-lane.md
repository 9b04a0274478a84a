# A region was ready while moves to it were refused

Found by the cluster tests, which failed now and then, and were made to wait.

## How it showed

A region that had returned, or was founded a moment after the others, was ready and healthy for 3 to 9 s in which `HS.MOVE` to it was refused.

## Cause

Readiness asked only that every lane have some owner. A move needs the region to own its own.

## Fix

A node is not ready while it leads a cell that lacks its own lane, unless the region is drained. The old home judges a move, so the cell also waits until each region that keeps up has seen it take the lane. The tests' wait is gone.

## Cost

After a region's return, or an `undrain`, status is healthy up to 9 s later. Clients are served as before.

## Test

`TestARegionThatIsReadyAgainTakesMoves`.
