# v0.7.0 took a folder that had returned for a moved one

**Found by** a model, testing [the stamps on machines' notes](../folders/read-only-note-needs-an-order.md), which caused it.

**How it showed.** Amid an upgrade, nodes moved to spare machines and back. All then started on v0.7.0 at once, and the cluster waited for `declare-lost`. No write was lost.

**Cause.** A folder that has met a note with another stamp notes its place under a masked id. v0.7.0 read only the plain one.

**Fix.** The note has the masked id, with the mask beside its stamp. Those two are written as an entry of a shard that no cluster has, so v0.7.0 keeps them, and a second upgrade finds them.

**Rejected.** Changing the note's id for good: a wrong folder that only started there would then make the right one count as moved.

## Three ways in which a hidden note still vouched for snapshots

A model found these by reading. In each, a node served under a new note while its old one was out of sight, and the old one returned after a reboot.

| Case | Now |
|---|---|
| The old note was v0.7.0's. It had no stamp, and so matched any. | A folder with a stamp has moved if it meets a note that has its id and no stamp. That release keeps a stamp that it finds. |
| The data disk was full, so the folder kept the old note's stamp. | The node steps aside until it has saved the stamp, and tries each second. |
| `note-stamp` was damaged, and so matched any. | The folder counts as moved, once. |

That fix at first masked the id of any note with another stamp or none. A model that tested it went back to v0.7.0, moved the nodes there, and upgraded again during a power cut. Every folder then counted as moved. The folder now keeps the id beside the stamp, and only a note with the same id is masked. Under any other, the replicas' own places tell.

**Cost.** A node that starts with a new note on a data disk without a free block waits for room, as it would for its log. Status now also names a node that has neither `$HOME` nor `$XDG_CACHE_HOME`.

**Tests.** Those in `marks/stamp_test.go`, and in `upgrade/`: `returned_folder_needs_an_order_under_v070.py` and `second_upgrade_forgets_a_move_under_v070.py`.
