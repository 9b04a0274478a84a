# The fine print that excused a loss

**Found by** a model, listing what the manual promises. Each clause under rule 3 of the fault model allowed a write to be lost while a disk had it.

| Clause | Outcome |
|---|---|
| A log holds nothing beyond a hole that no member can fill | Removed. A recovery [grafts](bug-outranked-tail.md) the later entries. |
| Nor does the log of a shard whose folder cannot be opened | Removed, in the same way. |
| Damage in a log's very last sync looks like a torn write | Removed for a flipped bit or a changed byte. It stays for a lost sector: see below. |
| An adopted write is held only with its opening | Stays. [Two runs leave the same disks](epochs-and-orders.md#what-no-protocol-can-keep), and one must lose. |
| What a cell fetches while it recovers counts once it has recovered | Removed. Entries that it logged are grafted, and a copy of the data that it loaded is [claimed](bug-copy-loaded-in-doubt.md). |
| A node counts as a member once a sound region has heard of that | Stays. If no disk but its own names it, no recovery can know to wait for it, short of waiting for every node that may ever have been added. |

**What took the place of the first two.** A lane's entry holds effects that were worked out from those before it. So a write is of use only while its cell has the lane's earlier ones, on any members' disks.

**The last sync.** A torn write leaves whole sectors as they were. So a frame that is one byte from sound was written, and has decayed since: its checksum, run backward, finds that byte (`wal/decay.go`). The replica then knows of its loss, and vouches for nothing. A torn frame passes for such a one by chance, so only frames of up to 16 KiB are searched for a byte, and of up to 512 KiB for a bit. That keeps the chance under one in a thousand, and it costs a wait only if four nodes have it at once. The byte is not put right, as that chance would then be one of wrong data.

Counting every visibly torn tail as a loss was tried on paper. Nodes sync on the same beats, so a power cut under load tears several at once, and the cluster would wait for an order.

For a lost sector no cure is possible. Take a run in which power fails before a sync reaches the disk, and one in which the sync ends, is acknowledged, and its blocks are then zeroed. After a reboot the disks are the same, so the second is noticed only if the first counts as a loss too. Every power cut would then need an order. Acknowledging only after a second sync would move the doubt, at twice the latency, and still not bring the entry back. The next note closes the window within 200 ms, and a mark does after a mere crash.

**Test.** `TestRecoveryAdoptsWritesThatDamageHasCutOff`, `TestDamageInTheLastSyncIsNoTornWrite`, `TestATornWriteIsNoDamage`.

**Open.** `TestASectorThatTheLastSyncHasLostIsNoTornWrite` is expected to fail.
