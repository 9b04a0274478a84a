# A redirect that had been passed was forgotten after 10 s

**Found by** a model, reading [the rules for redirects](../../decisions/redirects-keep-their-place.md).

**Cause.** A Node.js client sends two writes, gets `MOVED` for the first, and stands still. The second runs after 1 s, and the first must then be refused. But its entry expired after 10 s, so after a longer pause it ran last. Valkey redirects both, and keeps their order.

**Fix.** An entry that has been passed stays for an hour, unless the node has over 1,024.

That entry still ended with the old node's process, which `clients/passed_redirect_outlasts_its_node.py` shows. So the old node now gives every other node a copy before it lets the second write run. A new primary that has the first passed keeps one too. Any node with a copy refuses the request, whether or not it still leads the shard.

**Cost.** If that client never returns, an equal request is refused once within the hour. A request that passes another takes a round trip in the region. The old node's copies need format 7.

**Left.** The copies end with their nodes' processes. And if the old node dies before anything has passed the request, nobody decides on it, so later writes at the new node may run first, as on Valkey.

A later write that equals the redirected one takes its place. No server can tell them apart: a client that sends `MOVED`'s request again, and one that has taken a new map and sends an equal one first, send the same bytes on the same connection. Refusing both would refuse every redirected request.

**Tests.** `TestARedirectThatWasPassedOutlastsItsClientsPause`, `TestAPassedRedirectIsRefusedAfterItsNodeHasStopped` and `TestACopyEndsForGood`. `clients/idle_client_meets_moved_leads.py --equal --held` is expected to fail. Without `--held` it passes, as a run of unawaited writes is no longer redirected.
