# A node that never opened its disk was never replaced

**Found by** a model, reading the change that has a node pass calls on while it reads its disk. No release had the fault.

**How it showed.** In the simulation, a node that hung at its start, or failed there and was started again every two seconds, kept its place in its cells. They stayed at two working replicas although the region had a spare node.

**Cause.** Such a node now answers pings, so the directory took it for healthy, and each start began its minute anew. Routers also waited for an election in a cell that had two such members.

| Option | Against it |
|---|---|
| Leave it marked as down until it has opened | A barrier skips nodes that are down, and this one may have a cluster client's earlier requests. That is the rule only in format 5, which has no barriers. |
| **A third state in the gossip, opening** | One more field in format 6. |

Placement, routers and status take a node that is opening as absent, like one that is down. The time until it is replaced runs on from either state to the other.

**Test.** `TestANodeThatNeverGetsItsDiskReadIsReplaced`.
