# A store on its own volume was not measured

**Problem.** A node asked only for the free space of its folder. With `store` on a volume of its own, which the unit and the labels allow, there was no warning and no `DISKFULL`. The volumes filled, and then reads and deletes were refused too.

**Fix.** The folder, `store` and `log` are each measured and given a level, and the worst counts. The ballast, which makes room to open a full store, moves to the store's volume if that is another.

Taking the least free space of the three would have been shorter. But the reserve includes the largest shard, for merges, so a log on a small, fast volume would have counted as full for ever. Only the store's volume now needs that part, and only its free space bounds a merge.

**Tests.** `TestEveryVolumeIsMeasured`, and `storage/store_volume_is_not_measured.py` on real mounts.
