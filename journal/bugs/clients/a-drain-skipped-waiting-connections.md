# A drain skipped connections that waited at a barrier

**Problem.** A new primary holds a client's first request until the other nodes have [drained](../../decisions/redirects-keep-their-place.md). A drain skipped any connection that was itself waiting at such a barrier, so that two nodes would not wait for each other. But a write for a moved slot could be queued behind the waiting request, and the same client's later write at the new primary then ran first. That was thought to need two nodes that swap leads. It needs less, as a connection's first request for any shard waits at a barrier.

**How we knew.** By reading, and then by `TestNoWritePassesOneThatIsBehindABarrier`. Real processes did not show it: 40 idle ioredis clients that each began 384 unawaited `RPUSH`es after a move had none out of order. With `INCR`, 19 of 15,360 replies were out of order, and 2 if the clients had used each shard before. That proves nothing here, as an equal request can take a redirected one's place.

**Fix.** A drain searches the input behind the waiting request, and reports the other nodes' slots that it finds. It reports them as redirects without an id, so the message is unchanged. Only requests for those slots wait. One client cannot wait for itself, as its earliest request waits for nothing. Two clients can wait for each other, so the wait ends after 5 s.

**Turned down.** Holding every slot while a waiting connection has any input. A new client waits at all nodes at once, and so would wait for itself.

The trial above is `clients/idle_client_meets_moved_leads.py`. Of some 30 redirects, 7 and 8 ended in a refusal before the fix, and 11 in each of two runs after it. A third run, beside a build on the same cores, had 175 errors whose kinds were not recorded. The likely cause of the refusals is that a second old primary redirects a request after the first one's `MOVED` has turned the client. That request then comes back behind later ones, which wait 0.5 s for it and pass it.

## Whatever a drain skips is refused

That fix still skipped input that it could not search. A second reading found that a drain could end early in seven ways, and each let a later write pass:

| The earlier request was | Now |
|---|---|
| Behind a waiting request of over 64 words | Reported |
| Itself at a barrier as its slot moved | Reported |
| Behind a barrier, with over 1 MiB of input | Refused |
| Behind a blocking read | Refused |
| Partly sent, or still in the buffer of a client that was held up | Awaited |
| Not reached within the drain's time | Refused |
| Reported, but awaited for too long | The later one is refused |

**The rule.** A request that a drain has neither awaited nor reported is marked by its place in the input. If its slot has moved when its turn comes, it gets `TRYAGAIN`. So every limit now chooses between a wait and a refusal, and none can cost the order. Six tests in `route_drain_test.go` failed before. A slow drain also no longer delays the next, whose barrier could have run out.

**Turned down.** Refusing at the new primary whenever a drain is incomplete would let one client's bulk load shut all other Node.js clients out of a shard. Dropping the search would refuse a new client's first pipeline whenever its map is stale.

**The cost.** A Node.js bulk load that has a stale map and keeps its socket full for over 3 s can have its writes for moved slots refused.

## Equal requests

With `--equal`, the trial sends one `INCR` many times. A later one took the place of a redirected one, so their replies changed places.

| | Out of order, of 15,360 | Redirects |
|---|---|---|
| Before | 11 | 38 |
| A request that a drain has seen is not redirected, as its client may have turned | 0, 0, 1, 0 | 22 to 25 |
| Also, a connection's writes are redirected only after it has awaited 64 calls | 0, 0, 0 | 0 |

The last row passes by redirecting none of these writes, so such a client pays a hop until it reads. No server can close the gap for a request that it does redirect: if the client takes a new map while `MOVED` is on its way, and sends an equal request at that moment, the new primary gets the same bytes in either order. Valkey reorders even unequal requests then. After a planned failover, the same trial with `--valkey` had 2 equal writes out of order, and 14 unequal ones, in one run each. So this is listed among the clients' traps. Never redirecting such a client's writes would end it, but one that only writes would then keep a stale map for ever.
