# Leads moved as a common shortage ended

**Found by** the simulation, after an unrelated change had shifted its timing.

**How it showed.** Three nodes were all short of processor time. Three seconds after that ended, two of them handed a lead to the third.

**Cause.** A node compares the median of its last five windows with another's peak. When a shortage ends, that peak is the same median. So the node whose window ended first seemed far better off.

**Fix.** The peak stays up for one more window.

**Cost.** A node that has just recovered is offered a starved node's leads a second later.

**Test.** `TestLeadsLeaveAStarvedNodeUnlessAllAre`, which failed without the fix.
