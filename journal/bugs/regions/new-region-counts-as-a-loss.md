# A region that was still copying counted as a second loss

**Found** by a model, testing changes of regions: `regions/new_region_counts_as_a_second_loss.py`. One region died while another was copying. Status offered `declare-lost` for the dead one, and then for the new one. That ended every session, and dropped every feed's unread entries, although two regions had served throughout.

**Cause.** An empty cell has amnesia. With the lost region that made two, so the recovery waited for folders that had never served, and then dated a rollback.

**Fix.** A region that has never counted has confirmed no write, so neither its emptiness nor its loss counts. A recovery believes that only if two voters have kept serving. Otherwise they may all be on disks from before the region joined. Status now offers `regions remove` there, which loses nothing.

The report suggested leaving out every region that is not known to be a member. That is too much: a cell that kept serving may not yet have heard of the last step, while the new member already confirms writes. It has always committed the step before.

**Tests.** `TestARegionThatIsCopyingIsNoSecondLoss` and `TestARegionThatIsCopyingAdvisesRemovingADeadOne`.
