# What an erasure misses

**Found by** a model, listing the manual's warnings. **Open.** No fix has been tried.

| What stays | Why |
|---|---|
| Values, while a shard cannot be rewritten. A restart begins the rewriting again. | A file has many users' values. To delete one without writing it again would lose the others' writes. |
| Values in a folder that was set aside and cannot be opened, or on a removed node's disk. | The folder may have the only copy of other users' writes, and no process can reach the disk. |
| A key's name, now and then, in a file's index. | Pebble bounds its blocks and tables by keys. No test shows it. |

**Test.** `TestAPurgeNeedsNoRoomAndReachesUnreadableFolders`, which is expected to fail.
