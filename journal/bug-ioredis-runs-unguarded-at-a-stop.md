# An ioredis transaction ran without its `WATCH` at a clean stop

**Open.** `TestPlannedStepsRepeatReorderAndUnguardNothing` found it once, in a full run of the tests at fcdbffc9, on a host with a load of about 140 on 32 cores. As the third node of a region stopped, one transaction of ioredis's cluster client ran although its watched key had changed.

**The cause is not known.** In the same step, ioredis had four requests refused because their slot had moved while earlier ones waited at another node. One guess is that the starved node stood still for 0.6 s, and so lost its slots without saying which were watched. Another is that it closed the connection between the `WATCH` and the `EXEC`.

The test is unchanged, and so can fail again on a crowded host. To reproduce it, try that test with the nodes paused now and then.
