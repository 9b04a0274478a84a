# Damaged logs: a hole costs the entries in it

## Problem

A node's log ended at its first bad record, and later segments were deleted. One flipped bit on each of twelve nodes, each in a different record that a checkpoint already covered, lost 300 of 300 later writes. Every one of their records was sound on every disk. The cells then recovered from each other, all equally short, and called themselves healthy.

That is two mistakes. Sound data was destroyed before anyone knew of another copy. And a member that had lost data looked like a new one.

## Reading past damage

Batches begin on block boundaries, and a frame's checksum is seeded with its offset. So the next sound frame can be found by trying offsets, even if the damage is in a length. A segment's header holds the salt of those checksums, but a CRC can be run backward, so the first batch gives the salt away. No format changed, and old logs gain the same.

The last batch stays special. A crash may leave any subset of its blocks, and nothing in it was acknowledged, so it ends at its first bad frame and is not damage.

## A hole after the checkpoint

| Option | Verdict |
|---|---|
| Keep what comes before it, and let Raft send the rest | Enough while one member is whole. With a different hole on each, the best log ends early although every entry has two sound copies. |
| Store each entry's identity apart from its data, as protocol-aware recovery does | A second write in every sync. Here each entry already names the one before it. |
| **Walk back from the last entry, and ask the members for each that is missing** | A term and an index name one entry in every log, so this needs no leader and no vote, and gives the very log that the replica had. |

The mended entries and all after them are appended again. Leaving them in place would have broken the rule that a log's entries lie in order on the disk, on which trimming rests.

## Knowing what is gone

A bad record does not say whose it was. If it was a shard's last, no later entry misses it. The mark shows that after a crash, but not after a reboot.

| Option | Verdict |
|---|---|
| Suspect every shard that has no entry after the damage | An idle shard is then suspect on all twelve nodes, and would refuse for ever with nothing lost. |
| List each shard's end in every batch | About 2 kB a sync with 126 replicas. |
| **Note every shard's end five times a second, while the log grows** | About 25 bytes a shard. The notes also prove that the last writes before a quiet spell were not torn. |

A replica that has lost entries writes that into its notes, so the loss outlives restarts and the release of the damaged segment. The same note serves a replica whose store could not be opened.

## When to refuse

My first rule counted a damaged member as absent unless a quorum was sound. It needed nothing new between regions, and it stalled 5% of the simulation's seeds: one damaged cell and one rebooted cell waited for each other, with every write safe in the second.

The rule now is the fault model's. A cell is damaged if each of its members is either empty or has lost more than the best of them holds. A recovery refuses if some cell is damaged and none is sound. `declare-lost` for the damaged nodes then goes on with what they still have.

I also first cleared a loss once the log's end ranked above it. A cell that only waits appends empty entries of a later generation, so a second reboot forgot the loss. Only established entries count now.
