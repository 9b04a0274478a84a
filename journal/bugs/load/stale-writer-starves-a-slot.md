# One client's writes at an old primary had another's refused for good

**Found by** a model, running the test of planned steps with `-every-step`. A task of node-redis had no write confirmed for two minutes. The cause was found by reading, and then shown by itself.

**Cause.** A Node.js client's first request at a new primary waits while other nodes have requests queued for its slot. It asked them again until they had none, and so also waited for what came later. A client that only writes is never redirected, and may always have some queued. Each request then waited 3 s, and was refused.

**Fix.** A report says which epoch of its connection's input a backlog is in. A request waits only until the epochs that it first saw are over, which takes at most twice that backlog's time. The epoch travels in a field that was zero, so it needs no new format.

Two connections can also wait for each other, which cost 3 s for each request of a long pipeline. Each refusal in a row now halves the wait.

**A mistake on the way.** A report leaves out what is queued behind a redirected request. Taking such a report for the first would have let later requests pass those.

**Tests.** `TestAClientThatGoesOnWritingAtAnotherNodeStarvesNobody`, `TestABacklogThatStandsStillHoldsUpAPipelineOnlyOnce`, `TestAWaitCoversWhatWasQueuedBehindARedirect`, `TestAWaitEndsSoonAfterWhatWasQueuedAtFirstAndNeverBefore` and `clients/stale_writer_starves_a_slot.py`.
