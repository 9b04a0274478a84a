# A mend that used the reserve began again for ever

**Found by** a model, rerunning `storage/mend_fills_the_disk.py`. No release had it.

**It showed** as a follower with one flipped bit, whose disk had its whole reserve and 260 MiB more. It began a copy every second or so, and after 80 s was still not mended. In another run it ended by luck, as a stale member's copy.

**Cause.** The staged copy took the disk 128 MiB into its reserve, as it may. Since [a small disk is spared](small-disk-stays-aside.md), the leader then called the member stale. That voids a copy, which gave the room back, so the member was no longer stale, which voided the next.

**Fix.** A member says that it is mending along with its shortage, and is not spared meanwhile. A copy is still dropped when the disk is nearly exhausted.

**Turned down.** Leaving staged bytes out of the disk's level. That would change what every replica of the node and every new member may do.

**Cost.** A byte in a message. A disk that is both damaged and too small takes entries for as long as its copy lasts.

**Tests.** `TestAMendMayUseTheReserve`, and the script.
