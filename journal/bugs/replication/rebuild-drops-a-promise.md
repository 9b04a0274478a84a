# A rebuild could drop a promise that was made in doubt

**Found by** the model `rejoining`, in three of its large budgets, which had not been run to their end. It was not shown on real processes.

**How it showed.** A cell forms again, as after two members have lost their disks, or one has rebooted. Its leader A logs a promise to another region while in doubt, and a verdict that nobody else gets. A presumes that verdict, to rebuild B. C is then elected, and ends the same recovery with a verdict of its own. A is now stale, and switches to a copy of C's from before the promise. So "a rebuild costs a member's disk no confirmed write" failed. Both other members had the promise by then.

**Cause.** What a copy must have (`owedTo`, in `group/rebuild.go`) left out provisional entries. But a verdict establishes them: the member's own, or one that comes while the copy is staged.

**Fix.** They count like any others. A leader applies its log as far as the member's goes, or all that it inherited if it lacks the member's established end.

**Cost.** A leader that cannot commit has more often to presume before it gives a copy, which takes 2 s.

**Rejected.** Asking for the leader's own verdict instead would bar this run, but not one whose copy begins before that verdict.

**Tests.** `TestACopyWaitsForProvisionalEntriesThatTheMemberMayHave`, on the code, and `TestARebuildCostsNoPromiseThatWasMadeInDoubt`, for the model's rule `Tentative`. The three budgets now hold to their end, in 6.9, 7.9 and 19.3 million states.
