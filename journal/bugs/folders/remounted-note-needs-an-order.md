# A note's volume that was mounted again made the next start need an order

**Found by** a model, testing [the notes' stamps](read-only-note-needs-an-order.md), which caused it. No release has it.

**How it showed.** The volume under a running node's note was unmounted for two seconds. Status stayed healthy, but at its next start the node's sound folder counted as moved. After that had happened on each machine, a restart of the cluster waited for `declare-lost`. No write was lost.

**Cause.** While the volume was away, the node wrote a new note under the mount point, and gave the folder its stamp. It then went on updating the old note, and never looked at that one's stamp.

**Fix.** The node compares the stamp every second, and as it stops. If that differs, it writes the whole note again with a new one.

**Cost.** One small read each second. A node that is killed within a second of the volume's return still counts as moved, as its note may then be behind.

**Tests.** `TestARosterThatIsBackInUseVouchesForItsFolder`, and `folders/remounted_cache_makes_a_restart_need_an_order.py`.

`TestAFolderCountsOnlyWhereItLastServed` had failed in 37 runs of 100 since the stamps came. Its cases share a folder and run in random order, so one met the stamp that another had left. Each now starts from the first stamp, and demands the same as before.
