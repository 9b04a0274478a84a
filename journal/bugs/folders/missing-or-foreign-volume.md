# A `store` or `log` that was missing or foreign was used

**Found by** a model, testing the operator's tools on real processes.

**How it showed.**

- With `store` on a volume that was not mounted, a node threw its log away. Once the volumes were back, status was healthy, and 200 of 200 confirmed balances read as absent.
- With `log` missing, nodes served from their checkpoints, and the same 200 were gone.
- One node with another cluster's `store` outranked its peers, and up to eight of those stopped at every start.

**Cause.** Only `identity` and `founding` said whose the data was, and they lie beside `store` and `log`. Either of those could be anything.

**Fix.** Each has a label, with the node's identity and the founding, in a file that is named after a random id of the folder. A node whose two parts have no id in common, or one of whose labels is another node's or another founding's, changes nothing. It answers status, and looks again four times a second. The shipped unit waits for its mounts.

- The identity and the founding alone were not enough. A node that starts with neither volume makes both parts anew, under the mount points, with the same identity and founding. One real part would then have passed beside the other's stand-in.
- The id is in the label's name, so a flipped bit costs nothing, and a backup that is copied over a part leaves the folder's own label in place. Such a mixture gets a new id.
- An earlier release's folder is labelled at its first start. The node waits if its store is empty beside a log that has released a segment. A foreign store cannot be told at that one start.

**What failed.** The first rule for older folders took every empty log for a missing one. But earlier releases write no log on a node without replicas, nor on a new one until its first copy has come, and the fixtures have both. Asking the saved directory excused only the first. So such a node goes on, as one that has lost its log, and its store notes that it was alone: the real log is accepted if it is mounted later.

That was not yet enough. With every log missing at the upgrade, and the hosts rebooted, the nodes served from their checkpoints, and 200 of 200 balances read as absent. Each replica beside such a stand-in now counts as having [forgotten](missing-volumes-lose-writes.md), so its recovery waits.

A model that tested the fix then hid both parts at the upgrade. The node labelled their stand-ins, and refused its own data for good once that was mounted. The folder itself now notes that it was alone, and takes the first pair without labels.

**Cost.** A node that has lost one part for good no longer goes on with the other: its whole folder must be emptied, and is copied again.

**Tests.** `TestAPartThatIsMissingOrForeignKeepsTheNodeOut` and those beside it, `TestNodesWaitForTheirStoresAndLogs` and `TestLogsThatAreMissingAtAnUpgradeAreAwaited`.
