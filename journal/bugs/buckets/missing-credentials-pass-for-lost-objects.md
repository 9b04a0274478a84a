# A missing file of keys, or an unmounted share, passed for lost objects

**Found by** a model, testing backups, with `test/faults/storage/missing_credentials_pass_for_lost_objects.py`. A model that looked for the same mistake wrote `unmounted_bucket_passes_for_lost_objects.py`.

**The problem.** With `credentials=file` and no such file, `backup list` said that a sound backup did not exist. Followers that read their history meanwhile called themselves damaged, and copied their shards again. They did the same when the share that held a `file://` bucket was unmounted, and new objects then went to the disk beneath it.

**The cause.** A missing object is `fs.ErrNotExist`. The S3 library's failure to open the file of keys wraps that error too. A folder without its file system gives it for every name, and lists as empty.

**The fix.** In S3, only `NoSuchKey` is a missing object. A folder remembers the mount point that it has been under, and every call fails while that is not one. It remembers the path and not the device, as a share may return with another device number.

A missing S3 bucket already counted as an outage, and now has a test. By reading, so does a certificate that cannot be verified for lack of its authority's file.

**The cost.** Each call to a folder looks at its path twice. A folder that is moved off its mount for good needs a restart of the nodes.

**What no process can tell.** One that starts without the share sees just what it would see if the folder had been emptied. It mends its history as lost, and [leaves backups to the others](../backups/unmounted-share-takes-the-backup.md). Only Linux is asked about mounts.

[A marker](share-behind-a-link-passes-for-lost-objects.md) has since replaced the mount point, and ended that case.

**Tests.** `TestAMissingFileOfKeysIsNoMissingObject` and `TestAFolderIsABucketOnlyWhileItHasItsMarker`.
