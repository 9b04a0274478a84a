# What an erasure misses

**Found by** a model, listing the manual's warnings. **Open.** No fix has been tried.

| What stays | Why |
|---|---|
| Values, while a shard cannot be rewritten. A restart begins the rewriting again. | A file has many users' values. To delete one without writing it again would lose the others' writes. |
| Values in a folder that was set aside and cannot be opened, or on a removed node's disk. | The folder may have the only copy of other users' writes, and no process can reach the disk. |
| A key's name, now and then, in a file's index. | Pebble bounds its blocks and tables by keys. No test shows it. |
| A key that a send under way makes anew. | The send runs after the erasure, like any later write. Only their dates could order the two, and those may differ by two seconds, so a send to a tag that is used again could be failed. |

**Tests.** `TestAPurgeNeedsNoRoomAndReachesUnreadableFolders` and `TestASendUnderWayRevivesNoErasedReceiver`, which are expected to fail.
