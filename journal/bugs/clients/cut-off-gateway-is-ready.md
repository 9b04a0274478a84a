# A gateway in a cut-off region was ready

**Problem.** A gateway was ready while it knew a serving leader for each shard. A cell that is cut off from the other regions keeps its leader, and refuses every request. So after 20 s the gateway was ready, and served 0 of 80. A node had no check for a load balancer at all: its `/readyz` failed alike when it served nobody, and when only far regions' users could not write.

**Fix.** The process reads a key in each shard, as a client would, from a partition whose home is its own region. A cell answers that only while the lane's owner is confirmed by a second region, which is what a write needs too. A gateway is ready if every shard answers within 900 ms. `/servingz` asks up to 16 shards, and fails if more than half do not answer. These reads are left out of `calls_total`.

## Options

| Option | Why not |
|---|---|
| A flag for isolation in a leader's announcement | It needs format 6, so it would be wrong throughout an upgrade. It would also name only this one cause of refusal. |
| A write | It costs a trip between regions and a sync for each check, and full disks would take every process out of the balancer, though reads and deletes work. |
| Fail `/servingz` for any one shard | A shard that is down is down for every process, so the balancer would have none left. |
| Ask all shards for `/servingz` | A thousand processes with 1,024 shards, asked every 5 s, would make 200,000 reads a second. |

**Test.** `TestHealthChecksSayWhetherUsersAreServed`.
