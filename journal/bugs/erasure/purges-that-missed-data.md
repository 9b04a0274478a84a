# Purges that missed data, and erasures that stopped a shard

Found by a model that read the erasure's code. Seeds 1 to 250 of its simulation passed, and showed none of these.

**Repeated erasures stopped every replica.** Each marker is a minute after the last, and so are the outcomes between them. Outcomes go into files by date, and a set has at most 4,095. After 900,000 erasures of one user, each with a `ONCE` id, no checkpoint could be written, on any replica, since all apply the same entries. An erasure is now refused once its marker would be eight days ahead. Not moving the marker would need to know that no outcome was stored since, and outcomes cannot be listed.

**A staged copy was never purged.** Its tombstones are saved long before the switch. They made a purge due, which rewrote the old bank and counted as done. The copy's own erased replies and dead values stayed, and so did those of a folder that was set aside at the switch. Such tombstones now count from the switch. Purging after every copy would be simpler, but would cost clusters that never erase.

**The log's purge borrowed the log's budget.** After six hours it lowered the budget, to let go of what was kept for those that lag. But the budget has two more uses. A cell without a leader carries its entries past it, so the purge ended with the erased values in a new segment. And a region that is cut off refuses writes beyond it, although the log has room. The purge now has a limit of its own, and one during which anything is carried is followed by another. This was found by reading, and has only a unit test.

**A crash in the purge of a set-aside folder** could leave the file that it had just replaced. Nothing deleted strays there.

**An idle cluster took 88 s.** A purge begins with the checkpoint that has the tombstone. An idle replica saves after 15 to 45 s, and that wait starts again with each later entry. A tombstone now brings the checkpoint forward to within 20 s. With all replicas saving after 10 s, twelve nodes were clean after 15 s. The times are now spread over 5 to 15 s, so that they do not all write at once.
