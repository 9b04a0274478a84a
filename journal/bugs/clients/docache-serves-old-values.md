# rueidis's `DoCache` served old values

**Found by** a model, testing clients on real processes. Ten seconds after its own `SET`, a client read the value before it.

**Cause.** `CLIENT CACHING` was refused, but rueidis pipelines it with the read and never looks at that reply. It then waited for an invalidation that never came.

**Fix.** On a connection that has turned tracking on, the refusal also fails the next command or transaction. Answering, and then pushing an invalidation, would leave a moment in which the old value is served.

**Cost.** `DoCache` fails, as the manual always said. `DisableCache` makes it a plain read.

**Test.** `TestNothingIsAnsweredThatWouldBeCached`.

**The fix went too far at first.** A model that tested it found that go-redis's opt-in cache got an error for every read. That library does look at the refusal, and caches nothing, so its reads are answered again: `TestGoRedisIsAnsweredAsItCachesNothing`.
