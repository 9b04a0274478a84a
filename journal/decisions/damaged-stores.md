# A damaged store

## Problem

A node that met one bad block stopped, and at its next start deleted its store and its log. That treats damage as a lost disk, which the protocol survives. But damage is found late, and often by the same read everywhere. With one bit flipped on each node, two in each shard, all twelve discarded everything. Every shard had had ten flawless replicas. The cells then founded themselves again, empty, and status said that all was well.

Two facts make it unnecessary. Applying a write reads nothing, so a replica with a bad block can vote, acknowledge and checkpoint as before. And every block has a checksum, so whatever it does manage to read is right.

## Options

| Option | Verdict |
|---|---|
| Discard only the damaged shard, and be rebuilt | Still erases before anyone has read the copy. A leader's own damage is most likely to be found by that very read. |
| Have the whole cell load from another region | One mechanism, which existed. But a follower's bad block would stop its cell for as long as 20 GB take between regions. Kept for when all three members are damaged. |
| Stage a copy, and then restart the replica on it | Needs the group to keep a log across a change of checkpoint, and to rejoin. |
| **Stage a copy, and switch at its own entry** | Chosen. The follower stops applying, but not acknowledging. Once the copy is whole it applies up to the entry that the copy was taken at, and switches banks. The group never hears of it. |
| **Salvage single values** | Chosen for history files, which are nine bytes in ten. |

Salvage seemed to need agreement on a position, since the peer may be ahead or behind. It does not, if the replica can recognise the value that it lost. The entry's own checksum would do for a flipped bit, but not for a zeroed block. So each pointer has four bytes of its value's hash, which costs 0.7% of an order.

Each shard also got a Pebble of its own. Before, a bad manifest cost a node all its shards.

## What went wrong

- **The first version handed over nothing.** With one damaged leader in each region, all four cells froze to load from each other, and refused each other for ever. A damaged leader now hands over first, and a cell that finds no source thaws, and tries again after 30 s.
- **A damaged leader with two empty members had no quorum**, and so could not even ask for a load. It now rebuilds them *forfeit*: they have its lanes and can vote, and every read of theirs is damaged.
- **That cure lost data**, as a review showed. A member that merely lagged erased sound data to become forfeit. The two then took writes and trimmed the log, and the third, when it returned, erased the last sound copy. A damaged leader now takes no member's data while another could make a quorum, and keeps its log for those that are away.
- **Pebble panics on rewriting a damaged blob file**, in the background, at every start. We no longer make blob files, and open an old store only to read it.
- **Pebble names a new manifest before it has synced the folder.** Cutting the power at every write of a conversion found that. Our file system wrapper syncs first.

## Left open

- A leader that learns of its damage only while it rebuilds a member has already cost that member its older data. Staging rebuilds would cure it.
- A bad block of a table still costs a copy of the shard, as do `ONCE` files. Salvage asks only the cell's own members.
- If all twelve replicas have damage in tables, in different places, the sound pieces are never put together. Those reads are refused.
