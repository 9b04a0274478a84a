# The fine print that excused a loss

**Found by** a model, listing what the manual promises. Each clause under rule 3 of the fault model allowed a write to be lost while a disk had it.

| Clause | Outcome |
|---|---|
| A log holds nothing beyond a hole that no member can fill | Removed. A recovery [grafts](../replication/outranked-tail.md) the later entries. |
| Nor does the log of a shard whose folder cannot be opened | Removed, in the same way. |
| Damage in a log's very last sync looks like a torn write | Removed: see below. |
| An adopted write is held only with its opening | Stays. [Two runs leave the same disks](../../decisions/epochs-and-orders.md#what-no-protocol-can-keep), and one must lose. |
| What a cell fetches while it recovers counts once it has recovered | Removed. Entries that it logged are grafted, and a copy of the data that it loaded is [claimed](../replication/copy-loaded-in-doubt.md). |
| A node counts as a member once a sound region has heard of that | Stays. If no disk but its own names it, no recovery can know to wait for it, short of waiting for every node that may ever have been added. |

**What took the place of the first two.** A lane's entry holds effects that were worked out from those before it. So a write is of use only while its cell has the lane's earlier ones, on any members' disks.

**The last sync.** A torn write leaves whole sectors as they were. So a frame that is one byte from sound was written, and has decayed since: its checksum, run backward, finds that byte (`wal/decay.go`). The replica then knows of its loss, and vouches for nothing. A torn frame passes for such a one by chance, so only frames of up to 16 KiB are searched for a byte, and of up to 512 KiB for a bit. That keeps the chance under one in a thousand, and it costs a wait only if four nodes have it at once. The byte is not put right, as that chance would then be one of wrong data.

Counting every visibly torn tail as a loss was tried on paper. Nodes sync on the same beats, so a power cut under load tears several at once, and the cluster would wait for an order.

A lost sector leaves the same disk as a sync that the power cut short, so we first called a cure impossible. That overlooked the machine's other disk. [Its note](../folders/snapshots-from-the-latest-run.md) now says that the sync had ended, before anything in it is acknowledged. A log that ends earlier has forgotten, and vouches for nothing. A torn sync was never noted, so a power cut still needs no order.

**Test.** `TestRecoveryAdoptsWritesThatDamageHasCutOff`, `TestDamageInTheLastSyncIsNoTornWrite`, `TestATornWriteIsNoDamage`, `TestASectorThatTheLastSyncHasLostIsNoTornWrite`.
