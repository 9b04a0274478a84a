# Splits together with orders that give up data

**Found** by reading, before any release could split, and then shown in the simulation. The tests of splits had given up one shard at a time, and then checked only its keys.

| Fault | Cause | Fix |
|---|---|---|
| A parent that was started empty confirmed new writes, and the split then replaced them with the child's copy of the old history. | Positions alone said that the copy had caught up, and a cursor in higher epochs passed for one that was merely ahead. | A copy that stays ahead of its parent for 5 s starts again, and no range is closed meanwhile. |
| The same, if the child was already filled, or had just opened. | The parent had lost its closes, and learned of the child only from the slot map. That changed only after the opening. | The map changes once the child is filled, a second before it opens. That was not enough: see [the second fix](#the-second-fix). |
| A session that had seen writes which were then given up got `BADTOKEN` until the next split. After that it read the older data with no error. | The date of the loss is in a cell's log, and a split copies only data. | The mover stores that date with the step that ends the copy, and the child holds sessions against it too. It passes on to grandchildren. |
| A new shard that was started empty after its split had ended never passed another change to any feed. Readers got the error for the loss, and none after it. | It opened by itself, and then waited for its parent to release its changes. The parent had nothing left to do. | A child asks its parent until it is done, and takes the remaining stages alone. That includes ordering its lanes, which it had left out. |
| If a parent and two of its children were started empty, the second child could refuse its keys for good. | The parent served its children in order. The first waited for the feeds, and one of their streams was in the second. | A job that waits for feeds lets the others have a turn. |
| A parent that was started empty in mid-copy started its child again as if for the first time, in low epochs and generations. When old folders returned, the shard stopped and asked for more folders. | The parent had lost its record of the first start. See [the same fault](old-folder-outranks-a-new-history.md) without a split. | A parent that has ever lost data starts its children in late epochs. Generations follow the date. |

| Option | Verdict |
|---|---|
| After any loss, refuse a range until its child has answered | A parent without a record cannot tell a lost one from a new order. So every later split would refuse half of the keys while its children start. |
| Keep a filled copy that the map names | It was built, and the test failed: the map may hear of it only after the parent has taken writes. |
| Log the parent's loss in the child's cells | Every later split would give feeds a gap, for a loss that they had already been told of. |
| Start such a child exactly as `start-empty` does | That dates a new loss, so every split would also refuse all sessions. |
| Let a child that was open before skip the wait for feeds | The parent may still have older changes of the same users to deliver. |

**Tests.** They are in `sim/split_losses_test.go`. The wait of a second child did not show with one founding shard. That has the master catalog of feeds, and so gets its feeds back only after all others have started.

**Still open.** If the notes went with the old folders and the nodes had no agreed date, nothing ranks a child's two histories. The shard stops and says why, and neither is overwritten. `TestAChildThatIsStartedTwiceWithoutADateKeepsItsSecondHistory` is expected to fail with just that complaint.

## The second fix

At first a filled child named the parent's closes, and started again if the parent no longer had them. That left three faults.

- Nothing waited for the map to change. If no running process had heard of the filling, a parent that was started empty confirmed a write that its open child lacked. `TestAParentThatHasLostDataWaitsForItsChild` showed that.
- Merges assume that a filled copy stays filled. A replica that still had one could have brought its keys back into a later copy. This was only argued.
- With no loss at all, a mover whose replica lagged the last one's could start the copy again, even with the range closed. This too was only argued.

Now a parent that has had a rollback refuses the range until its child has answered. A filled child keeps its copy, and the parent closes the range again. Any other first starts again and stores the rollback's date, which also voids any step from the old history that is still on its way. The parent then stores the same date, and serves. So no filled copy ever starts again, and safety no longer rests on the map. Only a copy that follows a rollback is checked for being ahead.

This is the first option of the table above. Its objection is met in memory: a replica doubts only the children that had been ordered when it learned of the rollback. A later split thus refuses nothing more, unless a replica restarts before the child has started.

Refusing the operator's order was considered instead. It would have needed a rule for each kind of order, and for a child that waits for the same one, and it would not have helped merges.

The model loses a write without the refusal, and also if an unfilled child keeps its older copy.

**What it rests on.** The parent's nodes must know that the split was ordered, from their folders or from any running node. A mistaken `vouch` dates no rollback, and so is not covered.
