# The Go client's consumer starved its writes

A model found it, testing clients. A `Client` consumed an idle feed of 256 streams through one address. Its own writes then waited for seconds, and a third of them passed a deadline of 2 s.

**Cause.** Each stream's blocking read held a connection of the pool for writes, which has 256.

**Fix.** Those reads have a pool of their own, also when they are repeated. It has room for every stream of every feed.

**Cost.** A consumer has a connection for each stream, even beyond 256.

**Tests.** `TestIdleStreamsHoldUpNeitherEachOtherNorAWrite` in `client`, and `events/go_consumer_starves_writes.py`.
