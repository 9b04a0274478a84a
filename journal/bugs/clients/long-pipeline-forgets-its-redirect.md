# The first write of a long pipeline landed behind its last

**Found by** a model, testing clients. One pipeline of rueidis or go-redis had `SET job running`, 1.5 million other writes and `SET job done`. All were confirmed, and `job` ended as `running`. The client's slot map was merely stale. v0.7.0 does the same.

**Cause.** The first request got `MOVED`, as no other for its partition had arrived yet. These clients send it again only when the whole pipeline has been answered, so the slot's later requests must get the same `MOVED`. The node stopped giving it after 10 s, and ran them. By reading, it also did so after redirects of 64 other slots, or if the lead returned or was turning. If the lead had moved on, it named another node, and the client would then send to both at once.

**Fix.**

- A client that awaits its pipelines gets no optional redirect while its input is evidently unfinished.
- A slot's later requests get the same `MOVED`, whatever the layout says, until the input has run out at the end of a request and 0.25 s have passed.
- After that, the connection gets `MOVED` for that slot whenever it is settled elsewhere, as on Valkey. No timer or count ends this.
- For clients that do not await their requests, 64 later redirects no longer displace one whose request keeps its place.

Another model showed that the second rule sent a busy rueidis client to a stopped node for as long as its load lasted. A target now ends when its node has been down for 15 s. An earlier end would let go-redis's retry land behind later writes.

**Turned down.** Keeping the first answer until the connection is idle: rueidis shares one among all its callers, so it may never be. Once the lead had returned, two nodes would send a request back and forth for ever.

**Costs.** A long pipeline with a stale map takes the hop until its end, or until its client next fetches the map. A connection that has been redirected keeps 2 KiB, and as much for each node that its current pipeline was sent to. If a lead returns while overlapping loads never let a connection's input run out, that slot's requests go back and forth until it does. If the target stops then, they fail for 15 s.

**What is left.** Nothing on the wire marks the end of a pipeline. A sender that halts exactly between two requests looks like one that has finished. Its order is kept unless the redirected slot's lead also changes again before that pipeline ends. It is also lost in a pipeline that goes on for 15 s after its target has died. Valkey Cluster has that hazard without any halt. A model then showed that a slow link does as well as a halt, since about one packet in 45 ends with a request: a clean stop left 2 to 19 of 120,000 keys wrong, and 306 before the fix (`clients/slow_link_ends_a_pipelines_redirect.py`, expected to fail). Demanding 0.25 s of silence would cure that, but a busy connection would then keep its target for ever. We have not tried it.

**Tests.** `TestAPipelineOfAnyDurationKeepsItsRedirect`, `TestAPipelineKeepsItsRedirectWhereverTheLeadGoes`, `TestNoRequestIsRedirectedWhileItsPipelineIsArriving`, `TestManyRedirectsLetNoRequestPassAnEarlierOne` and `clients/long_pipeline_forgets_its_redirect.py`. `TestABusyConnectionIsNotRedirectedForEver` and `TestAnEndlessPipelineIsNotSentToANodeThatHasGone` guard the other side. `clients/busy_rueidis_is_sent_to_a_stopped_node.py` now recovers, but later than it allows, and is expected to fail.

**Since then,** these clients [get no such redirect](../../decisions/no-redirect-for-pipelines.md), which ends what was left. The rules and Go tests above are gone, but for `TestManyRedirectsLetNoRequestPassAnEarlierOne`. The three scripts pass.
