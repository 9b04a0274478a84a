# `backup create` ended amid writes without a date

**Found by** a model, testing backups while one of two regions had its clocks an hour ahead.

**How it showed.** The command succeeded. But the backup's latest moment lacked up to 152 writes from before it began, or had writes from 2 s after that moment.

**Cause.** Nodes still give a date now and then, which may be seconds old. A run that was waiting for a date stored its segment with that, although [undated writes](undated-writes-join-earlier-moments.md) in it were later. It also took every moment up to a shard's end as readable, so another shard could end at one that those writes hid.

**Fix.** A follower carries the cluster's date forward on its own monotonic clock. It stores such writes only with a date from after it read them (`backup/undated.go`). A segment that is full sooner leaves the date as it was. A run goes on until every shard has passed the moments that are hidden.

The first fix still failed one backup in 120. The run ended on a shard's last report, while that shard was storing more. A follower now reports what a segment will hide before it stores that.

**Cost.** A backup or an export waits for as long as undated writes keep coming. It says why after half a minute, and gives up after about two.

**Tests.** `TestARunAmidWritesWithoutADateEndsAtAMomentThatItHas` and `backup/backup_by_command_amid_undated_writes.py`.

**A regression.** The wait for a date began as the write was read, so a slow run failed on an old one before it had caught up. A model found that with `old_undated_write_stops_a_slow_backup.py`. The wait now begins at the log's end: see `TestASlowRunGetsPastAnOldWriteWithoutADate`.
