# Orders said OK when they did nothing

Found by models, following the manual.

## How it showed

`declare-lost` and `vouch` printed `OK` in regions that were not waiting. A `vouch` that one shard refused printed only that error, although the others had taken it.

## Cause

A cell gave one answer whether or not it acted, and the node stopped at the first refusal.

## Fix

A cell says whether it took the order. The node waits for all, names those that did, and fails if one refused or none took it (`node/orders.go`).

A test on a busy host then showed that such an order was not safe to repeat, as its report said. A shard that had taken `declare-lost` for its own region, and still waited for other regions, refused the repeat as "a region cannot declare itself lost". It now says that it has taken it (`TestAnOrderAboutItsOwnRegionCanBeRepeated`).

## Cost

A script that gives an order which is not needed now sees it fail.

## Tests

`TestAnOrderSaysWhichShardsTookIt` in `node`, and `TestTheManualsRestore` in `cluster`.
