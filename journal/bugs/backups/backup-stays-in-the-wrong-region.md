# The backup's work never returned to its region

**Found by** a model, testing backups, with `test/faults/restore/work_never_returns_to_its_region.py`.

**The problem and its cause.** A replica stepped in only for a silent follower. So after a short outage of the region in `[backup]`, another did the work for good.

**The fix.** A replica of that region takes the work back, and wins ties. It sends no hold until it has stored something, and waits longer after each failure. Otherwise one that can read the bucket but not write it would end the other's copy every ten seconds.

**Test.** `TestTheWorkReturnsToItsRegion`.
