# Damage in every replica is never mended (open)

**Found by** reading, as [damaged stores](../../decisions/damaged-stores.md) were designed.

**How it shows.** Every replica of a shard has a bad block in a table, each in another place. Each value has sound copies, yet every replica waits for `a sound copy in place of its damaged data` for ever. Reads that meet the damage are refused or answered by the partition's home. No answer is wrong, and nothing is deleted.

**Cause.** A copy is one snapshot of one replica, and a damaged replica offers none. Only values in history files are salvaged one by one, as their pointers have their hashes. A bad block of a table does not even say which keys it had.

**Not tried.** Pieces can be joined only if they are from the same positions. A [dispute](wrong-data-spread.md) now brings a shard to rest at those. The rest would be a copy by slots, each from a replica that can read it.

**Test.** `TestScatteredDamageIsMendedFromTheSoundPieces`, which is expected to fail.
