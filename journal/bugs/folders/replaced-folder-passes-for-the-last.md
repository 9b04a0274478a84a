# A folder that had been replaced passed for the last one

Found by models, testing the [wait for missing folders](missing-volumes-lose-writes.md) on real clusters.

## How it showed

A node served from two folders in turn, and was then started on the earlier one, while the other holders of some writes lacked theirs. Status said healthy, and 100 of 100 confirmed balances had gone back.

## Causes and fixes

| The node changed folders | Now |
|---|---|
| In a recovery in which no other member could tell, as each had forgotten or was down | The other regions record such a member too (`renew`, in `lane/amnesia.go`). |
| As a founder that was silent until the second round had begun (found by reading) | They record silent founders too. |
| In a recovery that `vouch` ended, which recorded nothing | `vouch` is refused beside a member that has forgotten. |
| By a change of `dir`, or of machines. The first folder kept its marks, which were believed before the other regions' record. | That record outranks a mark, also in a cell that formed without doubt. A start in one folder demotes the node's marks for its others. |
| In a cluster of two regions, while the third member was down. Only missing folders then had the record. | There, one forgetful member beside a cell with two is enough to wait. |

## Cost

A cell with a new, damaged or half rebuilt member cannot be vouched for: it waits for the silent region, or for `declare-lost`. If a recovery with two forgetful members is interrupted, status may name the third as well. With two regions, one lost region and a lost disk in the other need an order. A twin that is refused on the node's own machine makes the node's next start count as a reboot.

## Tests

`renewals_test.go` in the simulation, the rule `Unattested` in the model `forgetting`, and `TestMarksStopVouchingOnceTheirNodeStartsInAnotherFolder`. None covers the silent founder.

## What failed

- Sending the record along with a vouch is not enough. Only one region witnesses that, and its folders may be the next to go.
- Recording every founder of every recovery would make two power cuts in a row need an order.
- Deleting the other folders' marks would also delete the instance by which peers know a returning twin.

## Still open

Three cases have their own files: [two regions that move and return](../regions/two-regions-move-and-return.md), [a founder that missed the record](founder-missed-a-stand-in.md), and [clusters of two regions](../regions/two-regions-in-turn.md).
