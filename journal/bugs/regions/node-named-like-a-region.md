# `declare-lost` took a node for the region of the same name

Found by a model, testing the operator's tools.

## How it showed

`init` accepts a node that is named like a region. The order looked among the regions first, so that node could never be declared lost. If the region was silent too, the order that status named for the node gave up the whole region's writes.

## Cause

Regions and nodes have separate names, and the order takes either.

## Fix

A name that both have is refused, and the refusal gives the two spellings: `region:NAME` and `node:NAME`. No name can have a colon. That holds in every region, since an order for a node may be sent to the wrong one.

Refusing such names in `init` would not have helped the clusters that have them.

## Cost

In such a cluster, status names an order that needs its prefix.

## Test

`TestALossIsDeclaredOnlyOfWhatIsMeant`.
