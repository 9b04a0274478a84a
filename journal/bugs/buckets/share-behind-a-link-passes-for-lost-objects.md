# An unmounted share passed for lost objects

**Found by** a model, testing backups, with `test/faults/storage/share_behind_a_link_passes_for_lost_objects.py`.

**The problem.** When the share of a `file://` bucket was unmounted, followers called themselves damaged and copied their shards again, and new objects went to the disk beneath. That happened behind a link to another volume, on top of another mount at the same path (the script's `--stacked`), and to any node that started without the share (`start_without_the_share.py`).

**The cause.** A folder [remembered only a path](missing-credentials-pass-for-lost-objects.md), and only while its process ran. An empty mount point looks just like a bucket that has lost everything.

**The fix.** A folder is a bucket only while it has the file `homestead-bucket`, which an operator creates. Each call looks for it before and after its work, at the cost of two `stat`s. `node --check` and `dev` look too.

`backup create` does not make the marker either. It often runs from a timer, and would leave one on the disk beneath, which would fool the nodes too. Commands that only open an existing backup go by its `backup.json`, so an earlier release's backup on a read-only disk needs no change. Writers cannot do so, as an earlier release may have left that file beneath the mount point.

**What did not work.**

| Tried or considered | Why not |
|---|---|
| Remember the mount point that the links lead to, from the moment of opening | It saw neither a stacked mount nor a start without the share. If the link was pointed at another mount of the share, nodes took the bucket for down until they restarted (`repointed_link_keeps_a_bucket_down.py`). |
| Remember the mount's id, or its device | A share that is mounted again may have another, and would be refused. So would one that is first mounted after the node has started. |
| Count the path's mounts in `/proc/self/mountinfo` | Each call would read the whole table twice, and a start without the share would still pass. |

The first of these failed now and then before it looked at opening. A write in flight was the first guess. In fact one node had not called the bucket before the share went.

**The cost.** One step for each folder, new or old. An operator who creates the marker while the share is not mounted defeats it, so the error says to mount first.

**Tests.** `TestAFolderIsABucketOnlyWhileItHasItsMarker`, `TestAnObjectCanStandInForTheMarker` and `TestTheCheckFindsAFolderBucketWithoutItsMarker`. `TestABackupOfTheLastReleaseVerifiesAndRestoresWhole` reads a folder without a marker.
