# Bug in a test: asyncio's sender died after a restart

**Found by** CI. The test of planned steps waited in vain for `asyncio-cluster-plain0` after a restart while it was idle.

**Cause.** Python 3.12's `writelines` raises `TypeError` on a transport that has just closed, and redis-py lets that through. The script ended. It looked like a hang in the library, which was the first guess, because the traceback stands above the test's own output. Two earlier sightings of such a hang may have been the same.

**Fix.** The script takes that error for an unknown outcome, like the library's others. The checks for repeats and order are unchanged.
