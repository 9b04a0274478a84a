# An unmounted share passed for lost objects behind a link, and still does on top of another mount

**Found by** a model, testing backups, with `test/faults/storage/share_behind_a_link_passes_for_lost_objects.py`.

**The problem.** A `file://` bucket's path had a link to a share's mount point on another volume. When the share was unmounted, followers called themselves damaged and copied their shards again, and new objects went to the disk beneath. The same happens if the share is mounted on top of another mount at the same path.

**The cause.** A folder [remembered only a path](missing-credentials-pass-for-lost-objects.md). A link to another volume always passes for a mount point, and a path with two mounts is still one when the upper has gone.

**The fix.** A folder also remembers the mount point that its links lead to. Each call looks at the path twice as often.

The script then still failed now and then, and so did its control. A write in flight was the first guess. In fact one node had not called the bucket before the share went, and so had never seen it. A folder now looks at its mount as it is opened.

**What is left.** The share on top of another mount, which is the script's `--stacked`. Neither of these has been built:

| Considered | Why not |
|---|---|
| Remember the mount's id, or its device | A share that is mounted again may have another, and would be refused. So would one that is first mounted after the node has started. |
| Count the path's mounts in `/proc/self/mountinfo` | It should work, but each call would read the whole table twice, unless that is cached. |

**Tests.** `TestAFolderIsDownIfItIsUnmountedBeforeItsFirstCall`, `TestAShareBehindALinkIsDownWhileItIsUnmounted`, and `TestAShareOnTopOfAnotherMountIsDownWhileItIsUnmounted`, which is expected to fail. The last two need the right to mount.

Another model found a cost of this fix. If the link is pointed at the share's new mount point and the old one is unmounted within seconds, nodes take the bucket for down until they restart. Their logs say so. `storage/repointed_link_keeps_a_bucket_down.py` is expected to fail.
