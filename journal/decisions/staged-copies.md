# Staged copies

## The problem

A cell that loaded a copy erased its data at the first chunk, and a merge deleted first. If several regions loaded at once, the source held the only copy. In a script that then lost the source, 168 of 200 old, confirmed writes were in no store. The simulation's seeds had not shown it, because they called off any loss that would leave a write with no holder, and excused cells that were loading.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A permit to erase, held by one region at a time | With three regions two laggards never get one, and with two nobody does. The promise would have to outlive lost disks. |
| Overwrite in place, without erasing | Half done, the data is of no one moment. If the source dies, it is no source. |
| Stage on the leader alone, outside Raft | Both followers then erase to rebuild, which leaves one disk. A new leader starts again. |
| **Stage through the cell's log, in a second bank** | Every replica has old and new until the last chunk. One checkpoint covers both banks, so a restart resumes. |

A merge became an ordinary copy: the source's partitions where it is ahead, and then the leader's own. That removed three kinds of record and the rule about who may merge with whom. The price is that a merge sends the whole shard through the cell's log, and starts again under a new leader.

The cell still freezes. One that went on applying would pass the copy, and have to replay. A replica's rebuild still erases first: its source is in its own region, so the loss of a region takes both or neither. That was [wrong](staged-rebuilds.md).

## Room

The reserve has room for one shard twice, and a node may be in a dozen cells that load. A turn handed out by the region's steward would need to know every cell's members, and would be wrong whenever two nodes took themselves for the steward. Instead each node has a *bay*, which goes to the first cell that stages there, and members tell their leader when it is another's. Two cells that begin at the same moment both hear of it within 100 ms, and the later drops what little it has.

A cell that starts empty needs no second room, and is exempt. That keeps a lost region copying over all its links at once.

## Slow values

A chunk holds at least one record, and both ends gave up after a minute without a whole chunk. A value of 8 MB on a link of 120 kB/s was therefore tried for ever. Waiting for as long as the other end answers probes would have passed that script, but would also keep a snapshot for a link that drops everything large. So large chunks go in pieces, which also keeps them within the window.

Pieces were 4 KiB at first. The simulation shrinks the largest window to 2 KiB in some seeds, where a large value then crossed at one piece a round trip, and a seed failed for being slow. They are now 32 KiB at least, which is a first window's size.

## Copies that v0.3.0 left half done

Its checkpoints could hold half of a copy, and its logs the rest.

| Option | Verdict |
|---|---|
| Refuse the folder | An upgrade would fail for no fault of the operator's. |
| Empty the replica | Right for a copy. A merge's half holds the partitions in which the cell was ahead, and may be one of only two holders. |
| Replay old chunks into the spare bank | Replicas would differ by where their checkpoints fell. |
| **Replay them in place, and mark the data as torn** | The cell is no source until a staged copy or merge has replaced it. |

Folders that the release wrote in each of those states are among the tests' fixtures.

## Over a capped link

One region of three nodes held 60 MB in 12 shards, and fell behind every log. Its three links were capped at 2 MB/s, and the others overwrote keys at 1.5 MB/s in all. Each case ran once, with all twelve nodes on one busy machine. Received is what the region's nodes took in, less what they sent, which cancels their traffic with each other and slightly understates the rest.

| In the middle | Ready after | Received / (data + new writes) | Copies begun again |
|---|---|---|---|
| | 42 s | 0.79 | 0 |
| Cut off for 10 s | 56 s | 0.74 | 0 |
| The region restarts | 45 s | 0.79 | 0 |

With one bay on each node, and every cell on the same three nodes, only one link carries a copy at a time. Three would have taken about a third as long.
