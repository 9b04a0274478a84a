# Status was healthy before a replica was back in its zone

**Found by** a model, testing the operator's tools. A zone was down for 90 s, so its replicas were rebuilt in the other two. After its return, status was healthy while the last was still moving back. The operator then stopped another zone, as the manual allows, and a cell lost its quorum.

**Cause.** Status counted every node that had the shard, even one that was still copying it and had no vote. Such a node also passed for a cell's third replica.

**Fix.** Only voters count, and no zone may have half of them. That also covers the end of a move, when there are four, and nodes of earlier releases, which do not say whether they vote.

**Tests.** `TestAMoveIsHealthyOnlyIfAnyZoneCouldStop` and `operator/healthy_before_replicas_return_to_their_zone.py`.
