# go-redis was cut off for requests that were no batch

**Found by** a model, testing [the cutoff](long-pipeline-runs-again.md) on real processes, with no fault. No release had it.

| It showed as | Cause |
|---|---|
| The full-duplex auto-pipeliner got `TRYAGAIN: batch too long` for everything after 3 s | Its shared connection always had a call under way, and a large value now and then, so it passed for one batch |
| Plain `GET`s were refused for seconds after a long batch | Whatever came within 250 ms of the last input passed for the rest of it |

**Fix.** The time starts afresh for input that cannot be the same pipeline. go-redis writes one in pages, so it runs out at a request's end only by chance. Input is new if it did that and is then followed by less than any packet, or if it did so eight times in a row. Sizes that could keep in step with pages or packets do not count.

**Turned down.** Starting afresh whenever the node has caught up. It does between the packets of a slow pipeline, which would then be sent twice.

**Not covered.** A shared connection that the node is behind with for 3 s passes for a batch. One whose sizes show nothing has [a fix of its own](full-duplex-writers-are-cut-off.md).

**Tests.** `TestGoRedisIsNotCutOffWhileItSharesAConnection`, `TestOnlyNewRequestsGetACutoffOfTheirOwn`, `clients/full_duplex_go_redis_is_cut_off.py` and `clients/cutoff_outlives_its_batch.py`.
