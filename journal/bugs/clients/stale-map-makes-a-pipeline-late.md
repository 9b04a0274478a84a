# After a lead had moved, a pipeline of go-redis ran twice

**Found by** a model, running the test of planned steps with `-every-step`. A task's counter had 203 more increments than it was told of, with no error and no node stopped. The overloaded host was blamed at first, wrongly. Timing each attempt showed that only those which ended in `MOVED` were slow.

**Cause.** A node redirects a request only if no other for its partition is behind it. For each request of a pipeline at a former leader, it copied all the input behind to search it. One user's 14,000 writes took 7.4 s where the leader took 0.2, and 6.4 s on v0.7.0. go-redis sends a pipeline again after 5 s, with the writes that have run.

**Fix.** The input is searched where it lies, and not again until the request that was found.

**Tests.** `TestAPipelineIsSearchedOnlyOnceForWhatFollows` and `clients/stale_map_makes_a_pipeline_late.py`.
