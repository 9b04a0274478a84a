# Bug: v0.7.0 takes a folder that has returned for a moved one

Open. **Found by** a model, testing the stamps on machines' notes, which caused it.

**How it showed.** Amid an upgrade, nodes moved to spare machines and back. All then started on v0.7.0 at once, and the cluster waited for `declare-lost`. Going back one node at a time works, and no write is lost.

**Cause.** A folder that has met a note with another stamp notes its place under a masked id. v0.7.0 reads only the plain one. No fix has been tried.

**Test.** `upgrade/returned_folder_needs_an_order_under_v070.py` is expected to fail.
