# When no copy covers every lane

This was decided when a merge deleted in place. It has since become [a staged copy](staged-copies.md), which picks its partitions in the same way.

## The problem

A cell that needs entries which no log still has loads a copy of another region's data. The copy must be at least as far as the cell in every lane, or a read could go backward, and a confirmed write could go with the data that it replaces. Retention is meant to make sure that one such copy exists: of any two cells, one has all that either let go.

That holds only while logs survive. The simulation found the gap in 2 of 16,000 seeds, once it could lose disks in several regions. A torn log is reset to its checkpoint, which keeps the data and drops the entries. In the first of those seeds:

| Region | Applied, by lane |
|---|---|
| us-west | 9, 15, 6, 2 |
| eu-west | 3, 15, 7, 2 |
| eu-north | 3, 2, 2, 2 |
| us-east | Had everything, and was declared lost |

Every node was up and no write was lost. But us-west needed entry 7 of the third lane, eu-west needed entry 4 of the first, and each waited for a copy for ever. No order from an operator could end it.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Keep the simulation's faults short of it | The promise is that the cluster serves a write or waits for a disk. Here it had every disk that it would ever have. |
| Keep entries until every region has checkpointed them | It narrows the window. The entries and the checkpoint are on the same disk, which can come back old in both regions. |
| Erase, and load a stream that is merged from two sources | The cell's own data is one of the two, and may be the only copy of its lane's last writes. A crash after erasing loses them. |
| Have a third cell load from both | There may be none: a map can have two regions, and all cells may be in the same state. |
| **Merge in place, partition by partition** | Chosen. |

## Why it works

A partition's history runs through one lane at a time, and a handoff names the position that it follows. So of two copies, one has all that the other has of any partition, and each side can tell which from its own header and the two vectors. The cell deletes the partitions in which it is behind, and is sent just those in which the source is ahead. It never deletes anything that the source does not have a later state of.

Two rules keep it simple:

- Only the lower region merges. If both did, each would delete what the other was about to read.
- All replicas must start from the leader's vector, since the deletions are computed once. A replica that has applied more empties itself and is rebuilt.

A cell waits two seconds for an ordinary copy before it merges.

## How it is checked

`TestAMergeHasWhatEitherCopyHadApplied` draws 600 histories with moves, large values, expiry and `ONCE` records. It cuts a first merge short anywhere, lets the source go on, merges again, and compares digests with a copy that applied both vectors. Scripts in `internal/lab/sim/merge_test.go` run it through Raft, with crashes. It is not in the model, which has no copies of data.
