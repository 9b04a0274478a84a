# A redirect that had been passed was forgotten after 10 s

**Found by** a model, reading [the rules for redirects](redirects-keep-their-place.md). It was not shown on real processes.

**Cause.** A Node.js client sends two writes, gets `MOVED` for the first, and stands still. The second runs after 1 s, and the first must then be refused. But its entry expired after 10 s, so after a longer pause it ran last. Valkey redirects both, and keeps their order.

**Fix.** An entry that has been passed stays for an hour, unless the node has over 1,024.

**Cost.** If that client never returns, an equal request is refused once within the hour, and until then such clients' requests for that slot may each take a round trip in the region.

**Left.** The entry ends with the old node's process, and is not looked for by a node that has lost the shard again.

**Test.** `TestARedirectThatWasPassedOutlastsItsClientsPause`. `TestAPassedRedirectIsRefusedAfterItsNodeHasStopped` is expected to fail.
