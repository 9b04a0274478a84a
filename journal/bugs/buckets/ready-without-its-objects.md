# A node was ready before it had found its objects missing

**Found by** a model, reading the code. Another showed it on real processes.

**How it showed.** To change buckets, the manual says to restart nodes in turn, and wait for each to be ready. A follower was ready at once, with no history. So both could be without it as the leader restarted.

**Cause.** The first sweep of the bucket comes five seconds after a start.

**Fix.** A node that has history in the bucket is not ready until that sweep has looked, or has failed to.

**Cost.** Such a node is ready up to five seconds later, or half a minute if the bucket hangs.

**Tests.** `TestAStoreSaysUntilItHasLookedForItsObjects` and `storage/ready_before_its_objects_are_missed.py`.
