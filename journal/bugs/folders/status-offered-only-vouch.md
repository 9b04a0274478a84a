# Status offered only `vouch`

**Found by** a model, testing the core on real processes. After a power cut with one region dead, status offered `vouch` twice, and no `declare-lost`. An operator who had replaced a disk was left with just the order that loses writes if it is untrue.

**Cause.** Status shows the two least risky orders, and each region's `vouch` counted as one.

**Fix.** The second is of a riskier kind, if there is one. It costs nothing.

**Test.** `TestOffersToVouchDoNotHideTheOrderForADeadRegion`.
