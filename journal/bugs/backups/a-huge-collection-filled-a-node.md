# A huge collection filled the node that restored it

**Found by** a model, testing `restore --on-nodes`, before any release had that. One hash of 1.5 million fields and 160 MB took a node with 128 MiB of `memory` to 1,308 MiB. Had that killed it, the command would have tried the shard on other nodes.

**The cause.** A large user's keys are sorted in files, but the members of their large collections are held in memory, about six times over on the way to the cluster. The nodes ran the command's code, with no bound.

| Option | Against it |
|---|---|
| Sort the members in files too | It is the full cure, and would help the command as well. But it changes how every large user is read and loaded, and was too much just before a release. |
| Refuse, and tell the operator to leave the flag out | One user would send all the terabytes through one machine. |
| **The node gives up, and the command takes that shard** | The command's machine still needs that memory, for up to four shards at once. |

**The fix.** A node stops gathering at a sixteenth of its `memory`, or 16 MiB if that is more. That normally happens in the first reading, before any write. With `--skip-verify`, the command goes on from the node's last report, as another node would. The same hash now takes the largest node to 386 MiB, against 391 without the flag, in one run.

**Test.** `TestACollectionThatIsTooLargeForANodeIsRestoredByTheCommand`.
