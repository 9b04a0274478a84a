# `INFO` killed a node that waited for its volume

**Found by** a model, testing a request's path. v0.6.0 did not have it.

**It showed as** `panic: a closed server made a call`, as soon as ioredis or a monitor connected.

**Cause.** Such a node lets `INFO` run, and `INFO` had come to count keys by calls. Its backend took any call for a bug.

**Fix.** That backend refuses calls, and says what the node waits for.

**Cost.** None.

**Tests.** `TestANodeWithoutItsFolderAnswersEveryCommand` and `threads/info_kills_a_node_that_waits_for_its_volume.py`.
