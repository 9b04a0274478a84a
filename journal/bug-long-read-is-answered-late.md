# A long read is sometimes answered after several seconds (open)

**Found by** CI. `TestLongReadBesideAWriter` ran into go-redis's default timeout of 5 s, and did so in 2 of 24 runs with eight clusters on 32 cores.

**How it shows.** A `ZINTERCARD` of a million members takes about 0.6 s. Just after their load, the first one took 7.0 s in one run and 9.9 s in another, and was then answered rightly. The next took 0.5 s. The limit is 1.8 s.

**Cause.** Not found. A local read is evidently not stopped at its deadline. We guessed that a checkpoint had put the members on the disk, but neither waiting for one nor a restart made a read late. We don't know whether v0.5.0 has the bug: the script failed in one run of five on this release, by 0.6 s, and in none of five on that.

**Tests.** `requests/long_read_is_answered_late.py` holds the 1.8 s, and is expected to fail in some runs. `TestLongReadBesideAWriter` is about the read being answered at all. Its client now waits as long as the other tests' conditions do, so it no longer objects to a late answer.
