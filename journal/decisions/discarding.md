# Discarding: never two members at once

[Staged rebuilds](staged-rebuilds.md) have since replaced these rules, and closed what is left.

## The problem

A replica that cannot go on from its leader's log erases its data, and is rebuilt. That was thought safe, since its source is in its own region: losing the region takes both or neither. But the fault model also allows the loss of one disk in each region, and both followers could erase at once.

It takes a member that is late after a power cut, and has the best log. The two early ones have formed a provisional generation, and done something in it that cannot be undone.

| Script | What they had done |
|---|---|
| `TestVouchingCostsNoCellItsData` | Logged a true `vouch` |
| `TestDeclaringANodeLostCostsNoCellItsData` | Logged that the late one was lost |
| `TestOverwrittenTailCostsNoCellItsData` | Committed the tail of a leader that the late one had deposed. No operator is needed. |

One power cut can do that in every region. Eight of twelve replicas then erase, and with the other four disks goes all the data.

## Wrong guess

The seeds found it first, 14 times in some 70,000, through the new check that no replica discards a write's last copy. In each case the best log was with a member that had been declared lost, and really did have the write. So I took the check to be too strict, and excused that. A review's script then lost everything by the same steps. The excuse is gone, and a trap now aims at latecomers.

## Options

| Option | Verdict |
|---|---|
| Log an order only once it can take effect | Narrows the first case, and does nothing for the third. |
| Undo the provisional entries in place | They may have applied writes to the store, or loaded a copy. |
| Save no checkpoint while provisional, and go back to the last | A recovery can bring more data than memory holds. |
| Stage the rebuild in the spare bank | The leader cannot commit until one is done, so its snapshot may be older than what both then give up. They would have to take turns anyway. |
| **Take turns** | Only as many discard as a quorum needs. The rest follow once that quorum holds the log. |

Who goes first must survive restarts and absences without being stored, so it is the order of the voters. A member that has been through a provisional generation waits even for an absent one, which may have erased already. If that one is dead for good, the cell waits until it is started with an empty folder.

A member that merely lags waits only for one that it hears. One dead node beside one laggard is an everyday case, and the dead node has the newer data.

The first version deadlocked in 9 runs of 240. The bootstrap held one member back for being outranked, and the leader held the other for having diverged, each in favour of the other. The leader now calls the first in.

A second deadlock showed in one seed of 100,000. A leader with a damaged store spared a laggard, for the sake of a third member that was rejoining. That one needed either a leader that had committed something or a laggard that had caught up, and the laggard's heartbeats kept the lease alive. A leader that has been stranded like that for 2 s now makes the group form again.

## What is left

Taking turns assumes that the member that waits has a sound copy. The seeds still leave a write's last copy with one disk, about once in 50,000.

- The member that waits has damage that nobody has read yet, or an old disk. The first one then erases the only sound data beside the best log.
- The first one is rebuilt from a store that turns out to be damaged, or its own disk is. The second then makes way for a quorum that has the log, but not the data.

In each of eight such seeds a node had been declared lost and had returned, a store in the cell was spoiled, and no other region had a sound copy of the write. The run stops at the erasure; to lose the write, the disk with the best log would have to fail during the rebuild. This time the check stays as it is.

By argument there is a third way. A laggard is rebuilt once the other follower has been silent for half a second, and that one may have just erased itself.

The cure for all three is to stage every rebuild, on top of taking turns: keep the old checkpoint, bank and log until the copy and its tail are durable. The tails in the first two hold little but an order's barrier, which changes nothing, so dropping those in place like blank entries would end most of it for less.
