# A takeover seems to stall on very slow links

**Open. Found by** the simulation, in a [review of the write path](../../reviews/review-of-the-write-path.md).

Over links of 20 kB/s, a takeover that has to adopt an entry of 240 KiB took no write for 30 s in 3 seeds of 100.

**Cause.** Nothing is stuck. The other 97 seeds take 26 to 30 s, and those three end within a second of the test's limit. The entry could cross in 12 s, but gets under half of the link. A region is down in that test, so every member of every cell probes its routes 20 times a second, and probes and their answers are four in five of the messages on the link.

**Why it stays.** Those probes are how a cell notices within half a second that its leader has lost a route. Resting them while answers are late would slow that on any busy host. On such links the lead has also been seen to [go round a cell](../../decisions/threads.md), which has no test.

**Test.** `TestTakeoverOverVerySlowLinksNeverStalls`, which is expected to fail.
