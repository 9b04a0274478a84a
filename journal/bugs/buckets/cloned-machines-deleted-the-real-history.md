# Clones of whole machines deleted the real cluster's history

**Found by** a model, reading [the fix for copies made by hand](sweep-deleted-other-folders-objects.md). Another showed it on real processes.

**How it showed.** Images of every machine were booted on a network of their own, from which the history bucket could be reached. They served without an order, and deleted every object that the real cluster had uploaded since.

**Cause.** A clone with its note is the same in every bit as its original after a reboot. So it took the objects that it had no stub for as its own leftovers.

**Fix.** The two do share the bucket, so they can meet there (`offload/claim.go`). Each boot of a node renews a claim every five seconds. A node deletes nothing while its folder has another claim. It removes that claim once it has been silent for 25 s, but only if one of these holds:

- The data folder has saved the claim's stamp. A stamp is drawn for each start and each upload, so a clone does not know that of an original which has got further, even if that has since stopped.
- The data folder is new, or was not known to be the latest, and the claim was never seen to change. So the objects of wiped nodes still go.
- This process was the only claimant before the other came. So the real cluster needs nobody after a drill.

Otherwise the claim is listed in `given-up-objects`, with all that the node would have deleted. A node that a clone has never heard of does not count as removed while its claim changes.

| Option | Verdict |
|---|---|
| A new owner of objects at each boot | Nothing from before a reboot could ever be deleted, so no erasure would reach it. |
| Renewals without stamps | A drill while the real cluster is stopped would still delete. |
| Stamps without renewals | A clone of a running machine knows the latest stamp. |

A model that tested this found a false alarm. A node returned to an old folder, and restarted before its first renewal, which was what saved that the folder was old. It then took its own last boot for a clone. That is now saved as the replicas open, or within 250 ms of the other members' saying so: `storage/node_takes_itself_for_a_clone.py`.

**Cost.** A list and a small put for each node every five seconds. After a reboot, deletions and so purges wait for half a minute. A real node that restarts while a clone's claim stands needs its operator to delete that.

**What no node can know.** If the original has neither started nor uploaded since the image was taken, and is not running, the clone is that machine after a reboot. It may then delete objects that it has rewritten. So may a clone that starts on an empty disk while its original is stopped. The original's followers then mend themselves from their leaders, which keep every file. v0.7.0 makes no claims.

**Tests.** `TestACloneOfAMachineDeletesNothingOfItsOriginals`, `TestObjectsStillGoOnceANodeIsAlone`, `TestACloneLeavesANodeAloneThatItsOriginalHasGained` and `storage/cloned_machines_delete_the_real_history.py`. `TestACloneDeletesNothingOfAnOriginalThatIsStopped` is expected to fail.
