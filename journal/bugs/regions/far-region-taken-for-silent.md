# A far region was taken for a silent one

A model that tested [endorsements](two-regions-move-and-return.md) found the margin thin, and wrote the script. Another lengthened its links until it failed.

## How it showed

Two regions of three returned from other machines to their old folders. The third ran all the while, on sound links with TLS and a round trip of 450 ms. For half a second old balances were read, and some 50 writes were confirmed on top of them. Final entries then conflicted. At 180 and 300 ms the third was heard in time.

## Cause

A cell that had resumed left one region out after 350 ms. That is the silence that counts on a link that is up. A node that has just started needs several round trips to connect first.

## Fix

The last region gets two leases and four of its round trips (`answerTime`). Status names it, and offers `vouch`, only after that too.

## Cost

When all other regions restart together while one is dark, they serve after 2 s and four round trips, in place of 350 ms. No other restart waits longer.

A region that is silent for longer is still left out: see [what no rule can do](two-regions-move-and-return.md#what-no-rule-can-do). The model `returning` has no time, and is unchanged.

## Tests

`TestARegionThatIsSlowToConnectIsNotTakenForLost`, and `operator/far_region_is_taken_for_silent.py`.
