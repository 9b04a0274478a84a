# Forgetful disks: a floor and a generation, not a new member

This is the first design. [Its recovery was later reworked](silent-holders.md), and the comparison of stray writes removed.

## Problem

A node cannot tell that its disk is old, so every start is suspect. The starting design had a restarted replica copy the best log of the three, and an empty one join under a new id. Both fit etcd's Raft badly. Its leader never lowers what it believes a follower to hold, a heartbeat that commits past the follower's end panics it, and an append below the commit index is acknowledged without a look at the log.

This was decided by argument, not by measurement. The simulation then tested the result: see `simulation.md` and `mutations.md`.

## Options

| For a restarted replica | Cost |
|---|---|
| Copy the best log before taking part | A second log transfer beside Raft's own. |
| Rejoin under a new id | A change of members, and so a quorum, for every restart. A whole region that restarts has none. |
| **Vote as if it held the best log (a floor), and let Raft fill it in** | One comparison in the handling of votes, and a way to reset the leader's progress. |

| When two members are unsure at once | Cost |
|---|---|
| Found a new Raft group from one member's data | A full copy for the other two, even after a plain restart of the region. |
| **Jump the term into a new generation** | Members check once that their committed entries are in the leader's log, and only those that differ are rebuilt. |

## What followed

- If every start recovers the term and counts its vote as spent, neither needs to be on disk. The log holds only entries.
- The first start of a cluster is the same as three wiped disks in every region, so there is no bootstrap code. Every `homestead dev` exercises recovery.
- Raft only resets its progress for a new member, so the leader removes and adds the member again, locally. Heartbeats are our own, and carry a commit index only to a follower whose ticket the leader has checked.

## Two traps found while writing it

**A generation can be forgotten too.** Two members may re-form with the same counter that an absent third already used, and lose to it when it returns. Random bits keep the terms distinct, and other regions record each recovered generation, so that a later one is always higher.

**Finality cannot be a function of the cell's log alone.** The design says that a batch is final once a second cell accepts it, and the obvious place to say so is the state machine. But a batch that was never committed can come back from an old disk after the cell has promised, and forgotten, a higher epoch. The state machine would then apply an entry that a takeover had dropped. So only the leader that proposed the batch draws that conclusion, and records carry finality only as a known fact. The price is that followers apply up to one round trip later, which nobody waits for.

That in turn lets replicas differ in what they know to be final, while they must still accept the same records. They do, because a cell takes another's word on finality only together with its promise.

## One point, two entries

A cell keeps its epoch when its leader changes. So a write that one leader proposed and never committed has the same epoch and position as the entry with which the next leader opens its tenure. Raft discards the write, unless all three disks go back to a moment when it was still in a log. The cell then commits it, finds that its log matches the others' point for point, and applies a write that no other region has. Two seeds in about 53,000 ended with replicas that differed in this way. An earlier run of 100,000 had found none.

Dropping the unfinished tail at recovery would be simple, but it may hold the only other copy of a confirmed write. A new epoch for each leader would make every election a takeover. Instead a recovering cell fetches again whatever it holds of its own that is not final, and an opening that meets a write counts as a conflict. The first entry to differ is always an opening, so the comparison finds it.

That was thought to be enough. An independent review found four ways for such *stray* writes to get around the comparison:

| Way | Rule now | Test |
|---|---|---|
| A batch counted as compared once it was proposed. If a promise then fenced it, the strays stayed. | It counts once the log has accepted it. Such a promise also raises the adoption's epoch, so that the next batch is not fenced too. | `TestFencedBatchDoesNotCountAsCompared` |
| A late answer to a fetch from before the disks went back followed on from the strays, and so made them final. | A batch that follows uncompared entries is ignored. | `TestLateAnswerDoesNotMakeStrayWritesFinal` |
| A second recovering cell adopted the strays as the highest log, and applied them in place of confirmed writes. | An owner withholds its tail until it has compared it. | `TestStrayWritesDoNotSpreadToAnotherRecoveringCell` |
| A cell that loaded a copy kept its log, because that held the copy's last point. | The log must also have an opening where the copy's tenure opens. | `TestLoadDropsStrayWrites` |

The third rule has a price. A recovering cell can now wait for another, and so for a dark region that it would have given up on. Two cells never wait for each other: if both logs end in their own epochs, only the lower one waits.

A recovery takes what is final from the nearest cell that has it, chosen as for any catch-up, and only the tail from the holder of the highest log. That nearer cell may be the lane's owner. This is safe because a cell in doubt confirms nothing that it is sent.

## A learner has a past

A new member used to start without a floor, as it had promised nothing. But it may have been a voter before. A member that was cut off while it left and came back still counted it as one. The two were a quorum of the old members, and elected a log that lacked all that had been committed meanwhile. No disk had failed, so no new generation told the cell that it had forgotten. One seed in 200,000 found this. A learner now takes its leader's log as its floor.
