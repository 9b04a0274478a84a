# A takeover can stall on very slow links

**Open. Found by** the simulation, in a [review of the write path](review-of-the-write-path.md).

Over links of 20 kB/s, a takeover that has to adopt an entry of 240 KiB took no write for 30 s in 4 seeds of 120. The cause is not known. On such links the lead has also been seen to [go round a cell](threads.md), which has no test.

**Test.** `TestTakeoverOverVerySlowLinksNeverStalls`, which is expected to fail.
