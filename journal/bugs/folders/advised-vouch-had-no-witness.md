# Status advised a `vouch` that could not work

Found by a model, testing the operator's tools.

**How it showed.** After a power cut, one node in each region stayed down. Status offered `vouch`. Every region took it, nobody was served, and status then offered no order at all.

**Cause.** A `vouch` takes effect once another region has recorded it, and a cell that is short of a member records nothing. The advice did not ask whether any could.

**Fix.** A recovery notes which members the other cells are without. If every one that answers is short, status offers `declare-lost` for those nodes and no `vouch`, also after a `vouch` has been taken.

**Cost.** None.

**Tests.** `TestStatusAsksForNoVouchThatNoRegionCouldRecord` and `operator/advised_vouch_does_nothing.py`. `TestVouchingCostsNoCellItsData` had demanded the wrong advice.
