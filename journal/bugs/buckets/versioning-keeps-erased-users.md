# A bucket with versioning kept erased users, and nothing said so

**Found by** a model, reading the manual's warnings.

**The problem.** In such a bucket a deletion only hides an object. Pruning and sweeping succeed, and an erased user's backups and history stay.

**The fix.** Each node asks its S3 buckets at its start, and every minute. Status warns while one has versioning on, or refuses to tell. A server that does not implement the request has no versioning, and one that is down keeps its last answer.

| Considered | Why not |
|---|---|
| Refuse such a bucket | It would stop the backups, and a rule that expires old versions is a sound way to use one. |
| Delete each version | That takes more rights, and undoes a protection that the bucket's owner may want. |
| Warn of suspended versioning too | S3 never goes back to none, so the warning could not be ended. The advice says to delete the old versions. |

**What is left.** The warning does not look at lifecycle rules, or for old versions. A backup by command is not asked about.

**Tests.** `TestANodeAsksWhetherItsBucketsKeepWhatItDeletes`, `TestStatusWarnsOfWhatABucketGivesAway`, and `storage/versioned_bucket_keeps_erased_users.py` against SeaweedFS.
