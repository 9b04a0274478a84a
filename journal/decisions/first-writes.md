# A first write to a key that names no region

## Problem

Stock libraries name sessions, locks and rate limits without a region. Such a key's first write goes to the region that its hash picks. By the reference map, that is within 80 ms for two homes in four from us-west and from eu-north, and at best for three from the other two. So three first writes in eight miss the target: on a local cluster, 47, 33, 25 and 47 of 100 did, from west to east. Later ones do not, as the partition moves to its writer with that first entry.

## No protocol can make them all quick

Take two clients, one in us-west and one in eu-north. At the same instant each sends `SET k v NX` for the same new key.

- The quickest way between those regions is through us-east and eu-west: 30 + 35 + 15 = 80 ms, one way. So for 80 ms neither client can learn anything that depends on the other's request.
- If only one of the two had sent it, that one must be answered `OK`.
- If both regions answer such a write in under 80 ms, each therefore answers `OK` whether or not the other was sent. Both clients then hold the lock.

So for each new name, one of the two regions has to be slow, and which one must be fixed before the name is seen. That holds for any protocol, with perfect machines. It holds for `INCR` too, whose first reply must be 1 only once.

## What could be done instead

| Option | Gain | Why not |
|---|---|---|
| Start every such key in eu-west | First writes are quick from eu-west and eu-north, and take 70 ms plus a commit from us-east. At best a quarter miss, rather than three eighths. | All of us-west's would miss. One region would order every first write in the cluster. The first lane of existing keys cannot change either, so old clusters would need a second rule. |
| Confirm a blind `SET` at once in its own region, and order it later | Sessions would be quick. Locks and counters would not. | Two regions would accept writes for one partition, which the promises rule out. To stay linearizable, every conditional write and strong read of a new key would have to ask all regions, so those would take up to 180 ms and fail with any one region. |
| Draw the partition to a region that reads it and finds nothing | A write that follows a read by a far round trip would be quick. | Libraries write at once. Each read of a missing key would also store a header in twelve copies. |
| **Name the region** | Every first write is quick. | It needs a prefix, which those libraries all take. |

The last is what the [manual](../../docs/using/travel.md) advises. None of the others was built.
