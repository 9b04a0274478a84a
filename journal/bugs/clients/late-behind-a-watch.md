# Requests behind a `WATCH` and its `EXEC` were answered late

**Found by** a model, testing clients on real processes. Fifty watched transactions for a far home, in one pipeline, took 9.6 s, and go-redis sends a pipeline again after 5 s.

**Cause.** `EXEC` needs the versions that its `WATCH` brings, so the connection waits for those. That wait was excused: `EXEC` and all behind it got a fresh 1.7 s when it ended. Only a `WATCH` that failed late had them refused. The manual listed the rest as an exception.

**Fix.** The wait counts against the requests' own time, as one for a window does, and the connection reads ahead to learn when they came. Those that have waited a second are refused. The exception is gone.

Starting them beside the wait would not do: the next `WATCH` of the same keys has to see what the `EXEC` before it wrote.

**Cost.** Of a short pipeline with many watched transactions for one far user, those that have not started within a second get `TRYAGAIN:`. A batch of 32 KiB is still only slowed.

**Test.** `TestTheWaitForAWatchCountsAgainstTheRequestsBehindIt`.
