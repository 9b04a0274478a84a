# The simulation's crash damaged the real log

**Found by** the simulation (seed 4004797 at 5fdd89ba), and traced by a model.

**How it showed.** After nothing but crashes and reboots, two nodes of one region reported damaged logs. Everything then lost power, and the shard waited for their folders.

**Cause.** It was the simulation's. To tear a sync of the real log, a crash inverted one byte of its last record. The log has since learnt to tell one wrong byte from a torn write, which leaves whole sectors as they were. So each such crash was damage, which `fault_model.go` neither rationed nor told the operator of. The wait was the one that rule 4 of the fault model describes. And the seeds hardly ever gave the real log a torn tail.

**Fix.** A crash now leaves other bytes in the whole sector where the last record begins. That loses the same record, and often earlier ones of that sync. No check and no order has changed. A wrong byte in the last record is still drawn by the fault that tears logs, which counts as a loss.

**Test.** `TestACrashTearsTheRealLogAndNeverDamagesIt`.
