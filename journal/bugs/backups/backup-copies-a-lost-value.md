# A backup copied a value that one replica had lost

**The problem.** When a patch does not fit, a replica stores a marker in place of the value, and asks the regions to compare their data. It often finds out only when something reads the value, and a backup's snapshot can be the first. The snapshot gave the marker as data, although the other replicas had the value. Then:

- `backup verify` passed, unless the log changed that user, in which case the whole shard counted as damaged.
- A restore stopped at that user, for good.
- A marker among a collection's members made `HS.LOAD` fail its transaction as if the home's disk were damaged.

It was found by asking what a snapshot can hold that no write can. The simulation showed it at its first seed.

**The fix.** After each chunk is read, the replica refuses to give it if its data is in doubt, and the reader copies from another. Refusing every marker would be simpler, but a value that all replicas have lost keeps its marker until the key is deleted, and the shard could then never be backed up. So those are stored, and a restore leaves their keys out and counts them. It does the same if a patch in the log does not fit, which used to make one key block its whole shard; `backup verify` still reports that. `HS.LOAD` refuses a marker.

**A gap in that fix,** found by reading. The doubt ends when an outvoted replica has taken a copy. A read of the old data that was slow enough to end after that would have been given out. So a chunk is also refused if its snapshot was let go meanwhile. No run has shown this, and it has only a unit test.

`FuzzLoad` changed bytes in the records and members of every type, and ran some 40 commands on the result. In 80,000 runs nothing panicked or looped. It could not have guessed the marker.
