# Runaway scripts took a node past twice its `memory`

A model measured it [while bounding scripts](runaway-scripts.md). In `test/faults/access/runaway_scripts_outgrow_memory.py`, scripts that join strings of 31 MiB took a node with 128 MiB of `memory` to 316 MiB.

**Cause.** A join of three strings was allocated whole before the heap was measured.

**Fix.** A script that starts again in the large heap is compiled anew, with a check before each `..` whose left side is long. The node then reached 121 MiB. Scripts in the small heap pay nothing, and the others pay for one compilation.

**Test.** `TestAJoinNeverTakesMoreThanTheBudgetWasCharged` in `internal/redis/script`.
