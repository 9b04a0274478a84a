# Staged rebuilds

## The problem

A replica that its leader's log could not bring up to date erased its data and its log, and then fetched a copy. [Taking turns](discarding.md) kept a second member whole meanwhile, but only if that one was sound. Scripts lost every old write by routes that need no power cut, operator or race:

| Script | Faults |
|---|---|
| `LaggardErasesBesideALostDisk`, `LaggardsErase…InEachRegion` | A member is down for longer than the log lasts. One other disk is lost before it returns, and the leader's during its rebuild. |
| `OutrankedMembersEraseForADamagedOne` | A power cut, a true `vouch`, and a late leader with a flipped bit. No disk is lost. |

At 375 GB a shard, that window is 40 minutes.

## The rule

Nothing is given up before its replacement is durable. A *stale* member keeps its log, data, mark and vote, and takes no entries. The copy fills the spare bank, one checkpoint switches to it, and only then is the log reset. Any number of members may do that at once, so the turns went, and with them two deadlocks' worth of rules.

Staying in Raft turned out simpler than leaving it. The state `rebuilding`, with its own pulses and its cases in rejoining, is gone. A damaged follower's mend became the same code: it merely keeps taking entries, and applies them again after the switch. Before, it applied nothing while it copied, and held all those entries in memory.

An outranked founder no longer erases to enter a generation. Its log only must not win elections. So it votes by its floor, does not campaign, and is overwritten or rebuilt like any other. If it has applied none of its tail, it needs no copy at all.

## A copy must have all that the member had

A leader that has restarted may have applied far less than its log holds. If both others are stale it cannot commit, so its snapshot is older than what they would give up. That was why staging had been rejected before.

| Option | Verdict |
|---|---|
| Send the rest of the log with the copy | It has to become durable along with the checkpoint. In the shared log, a torn write of it overwrites the member's own entries at replay. In the checkpoint, it is up to 64 MB of metadata. |
| Keep the member's own log where it goes on from the copy | Fails once the member has trimmed past the copy's point. |
| Every founder applies the best log as it enters | Right, as every leader of that generation has it. But a bootstrap that comes to nothing would cost its sender a rebuild. |
| **The leader applies what is owed, on demand** | After 2 s without a commit it steps down, *presumes* its log committed that far, and is elected again. |

Presuming adds no new state: a provisional generation already commits tails that are later overwritten, and the member is then stale. Two things must not follow from a presumed entry. No caller may be answered, so calls are ended first, and 2 s outlasts any other member's. And no change of members may spread, so presuming stops short of one that is unheard of.

A stale member presumes its own log too. Entries that no checkpoint covers would pin the node's shared log for the hours that a dozen rebuilds take.

## Three cases without a bank

**A load is under way.** The source has its data and a staged part, and the member has its own data: three banks' worth.

| Option | Verdict |
|---|---|
| A third bank | Room for a shard three times, and a new layout of the store. |
| Wait for the load to end, or begin it again | Either needs a commit, and so may need this member. |
| Switch halfway through one stream | The first half needs a checkpoint of its own anyway. |
| **Two copies** | The first brings the data, and leaves the member *gapped*. The second brings the part. A gapped member takes no entries, so it never acknowledges the end of a load that it could not apply. |

That removed the store's two-bank snapshot. One case is left without an answer: a restart can bring back a dropped tail that ends a provisional load. A gapped replica that applies it counts as damaged.

**No room.** The member waits, and status says so. It used to erase itself to make room, which was convenient, and the same fault.

**A forfeit.** A damaged leader needs a vote to load another region's data, and can give only an empty, damaged copy. That now replaces only a member that is empty or damaged. If both others have older, sound data, the cell waits for an operator to empty one. Taking one of them automatically assumes that the other is sound, which is the old fault again.

## What the model found

It was written from the rules while the code was, and found all of these before any seed did.

| Hole | Cure |
|---|---|
| Across a recovery, two logs share nothing, so the leader was ready at once. But the member's writes come back *after* the point where they part. | The leader also applies up to its recovery. |
| Two members can be gapped in different loads. | One follows a gapped leader only from where that began to lead. |
| **Raft's own overwrite erases first.** A recovery that went on without a member fetches its writes again, in new entries. The first append then cut them off its log. v0.4.0 had this too: `RecoveryOverwritesNoMembersConfirmedWrites`. | Such a member is stale. |
| A leader could presume for ever, as each election added an entry that it then owed. | It presumes what it will owe in its next term. |
| A damaged follower could be sent presumed data, and then drop entries that it had acknowledged. | It switches only if its log goes on from the copy, or ends before it. |

Rebuilding after a recovery has a price. If one region reboots, and a member with a longer log is over 3 s late, that member is rebuilt, where a few entries used to be overwritten. An overwrite that reached the recovery's entry in one append would do instead, if replay could take it as all or nothing. That has not been built.

## Wrong guesses

- I took "all that the two logs share" to be what a member could lose. That holds only within one recovery's history.
- A rebuild judged its source's silence by its own clock, so a pause of its own node began it again. The old code was spared by accident, as it never left its leader.
