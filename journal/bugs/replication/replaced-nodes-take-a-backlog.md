# Replaced nodes took a feed's backlog with them

**Found by** a model, testing operators' tools, with `test/faults/events/replaced_nodes_lose_a_feeds_backlog.py`.

**How it showed.** A feed was 3,000 changes behind, and every node was replaced. Nothing failed, but the feed lost 1,800 of them, and its readers got `GAP`.

**Cause.** A new member's log begins after its copy of the data. Its promotion waited until other regions had the earlier entries, but not until the feeds had.

**Fix.** The leader promotes it only once the feeds have passed the last change that it had applied when the learner was ready.

It does not wait if the member that leaves is dead, as that log is of no use, and the cell is short of a voter. Nor does it wait for feeds that have stood still for 30 s. Their stream may be on a full disk, which only a move can cure.

**Cost.** With feeds, each move off a live node takes a second or so longer, or as long as their backlog. Replacing every node during a stream's outage still ends in `GAP`.

**Tests.** `TestNodesThatAreReplacedTakeNoBacklogWithThem` and `TestAFeedsBacklogDoesNotHoldUpADeadNodesReplacement` in the simulation, `TestOnlyFeedsThatMoveHoldUpAChangeOfMembers`, and that script.
