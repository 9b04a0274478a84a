# A drain skipped connections that waited at a barrier

**Problem.** A new primary holds a client's first request until the other nodes have [drained](redirects-keep-their-place.md). A drain skipped any connection that was itself waiting at such a barrier, so that two nodes would not wait for each other. But a write for a moved slot could be queued behind the waiting request, and the same client's later write at the new primary then ran first. That was thought to need two nodes that swap leads. It needs less, as a connection's first request for any shard waits at a barrier.

**How we knew.** By reading, and then by `TestNoWritePassesOneThatIsBehindABarrier`. Real processes did not show it: 40 idle ioredis clients that each began 384 unawaited `RPUSH`es after a move had none out of order. With `INCR`, 19 of 15,360 replies were out of order, and 2 if the clients had used each shard before. That proves nothing here, as an equal request can take a redirected one's place.

**Fix.** A drain searches the input behind the waiting request, and reports the other nodes' slots that it finds. It reports them as redirects without an id, so the message is unchanged. Only requests for those slots wait. One client cannot wait for itself, as its earliest request waits for nothing. Two clients can wait for each other, so the wait ends after 5 s.

**Turned down.** Holding every slot while a waiting connection has any input. A new client waits at all nodes at once, and so would wait for itself.

**What is left.** A connection is still skipped if its input cannot be searched: over 1 MiB of it is waiting, or the waiting request has too many words for a batch.

The trial above is `clients/idle_client_meets_moved_leads.py`. Of some 30 redirects, 7 and 8 ended in a refusal before the fix, and 11 in each of two runs after it. A third run, beside a build on the same cores, had 175 errors whose kinds were not recorded. The likely cause of the refusals is that a second old primary redirects a request after the first one's `MOVED` has turned the client. That request then comes back behind later ones, which wait 0.5 s for it and pass it.
