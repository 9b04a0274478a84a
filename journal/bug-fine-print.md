# The fine print that excused a loss

**Found by** a model, listing what the manual promises. Each clause under rule 3 of the fault model allowed a write to be lost while a disk had it.

| Clause | Outcome |
|---|---|
| A log holds nothing beyond a hole that no member can fill | Removed. A recovery [grafts](bug-outranked-tail.md) the later entries. |
| Nor does the log of a shard whose folder cannot be opened | Removed, in the same way. |
| Damage in a log's very last sync looks like a torn write | Removed for a flipped bit or a changed byte. It stays for a lost sector: see below. |
| An adopted write is held only with its opening | Stays. [Two runs leave the same disks](epochs-and-orders.md#what-no-protocol-can-keep), and one must lose. |
| What a cell fetches while it recovers counts once it has recovered | Partly closed. Entries that it logged are grafted. A copy of the data that it loaded is only set aside: see below. |
| A node counts as a member once a sound region has heard of that | Stays. If no disk but its own names it, no recovery can know to wait for it, short of waiting for every node that may ever have been added. |

**What took the place of the first two.** A lane's entry holds effects that were worked out from those before it. So a write is of use only while its cell has the lane's earlier ones, on any members' disks.

**The last sync.** A torn write leaves whole sectors as they were. So a frame that is one byte from sound was written, and has decayed since: its checksum, run backward, finds that byte (`wal/decay.go`). The replica then knows of its loss, and vouches for nothing. A torn frame passes for such a one by chance, so only frames of up to 16 KiB are searched for a byte, and of up to 512 KiB for a bit. That keeps the chance under one in a thousand, and it costs a wait only if four nodes have it at once. The byte is not put right, as that chance would then be one of wrong data.

Counting every visibly torn tail as a loss was tried on paper. Nodes sync on the same beats, so a power cut under load tears several at once, and the cluster would wait for an order.

For a lost sector no cure is possible. Take a run in which power fails before a sync reaches the disk, and one in which the sync ends, is acknowledged, and its blocks are then zeroed. After a reboot the disks are the same, so the second is noticed only if the first counts as a loss too. Every power cut would then need an order. Acknowledging only after a second sync would move the doubt, at twice the latency, and still not bring the entry back. The next note closes the window within 200 ms, and a mark does after a mere crash.

**A copy that was loaded in doubt.** Two emptied members load one, and lose power in the moment before their recovery ends. The third returns with a better log, and they are rebuilt from it. A write in that copy is lost if every disk that confirmed it has meanwhile gone back to an old state, with nothing to show that, or has been declared lost. Missing disks alone make the shard wait. Three cures were tried on paper, and none was built:

| Cure | Why not |
|---|---|
| Graft the load's chunks, like other remnants | The log keeps only the last of them, and a copy cannot replace data that is ahead in another lane. |
| Refuse the rebuild until the recovery has heard of as much | The leader needs one of the two in order to commit, and so to recover at all. |
| Have the member with the better log [stand aside](bug-damaged-leader-of-stale-members.md), and say how far it goes | This should work. But a cell's members would have to know of a load before they form, when it may be only in their logs, and the model `rejoining` has no loads. It also needs both of the others, so one more dead node would stop a cell that now recovers. |

**Test.** `TestRecoveryAdoptsWritesThatDamageHasCutOff`, `TestDamageInTheLastSyncIsNoTornWrite`, `TestATornWriteIsNoDamage`.

**Open.** `TestASectorThatTheLastSyncHasLostIsNoTornWrite` and `TestACopyThatWasLoadedInDoubtHoldsItsWrites` are expected to fail.
