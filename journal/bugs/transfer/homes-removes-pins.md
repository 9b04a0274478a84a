# An import's --homes removed pins

**Found by** a model, testing import and export.

**How it showed.** 100 pinned sellers were unpinned without a word. Users whose first key came while it followed got no home.

**Cause.** `HS.MOVE` without `PIN` removes any pin. And the list of partitions was made once, by the check.

**Fix.** The import sends `HS.MOVE ... KEEPPIN`, by which the home leaves a pinned partition as it is. It lists those that are pinned elsewhere. The state file has every partition that it wrote to.

**Cost.** A field of format 7. So `--homes` is refused until a cluster's upgrade is finished.

**Test.** `TestAnImportTouchesOnlyItsOwn`, `TestAMoveCanKeepAPin`, and `test/faults/import/homes_removes_pins.py`.

**What did not work.** The first fix asked `HS.HOME` before each move, and so could still remove a pin that came between the two.
