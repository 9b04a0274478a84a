# The lead bounced off a member that was leaving

Seed 216 stalled with "a replica waits for recent entries of lane asia". The first guess was a region being added, but the seed adds none. Its trace showed 414 handovers in 32 s, between two members of one cell.

The cell was replacing a member, so it had four voters, and its preferred leader was cut off. The member that was leaving led, and resigned so that another could remove it. Its successor had part of its history in the bucket, and so handed the lead to the cell's second member, which was the one that was leaving. A leader removes a member only after leading for a second, and none lasted 0.1 s. The move never ended, and other regions' copies of the lane never counted as fresh.

The bucket is not needed. When the three members that stay have slow disks, the move never ends either. `TestTheLeadDoesNotReturnToAMemberThatIsLeaving` does that, and fails without the fix. Cutting those three from one region did not reproduce it.

| Option | Verdict |
|---|---|
| Have the rule about history skip unwanted members | Not built: it leaves the slow disks |
| Let the leaving member keep the lead while it serves best | Not built: a drain might never end |
| An ailing leader passes over a member that would resign | Chosen: the seed has 2 handovers, and passes |

The cost is that an ailing leader keeps the lead where only the leaving member would do better. That member still gets it when it has entries that the leader lacks, or the only sound data, since it does not resign then.
