# A rebuild can drop a promise that was made in doubt

**Found by** the model `rejoining`, in three of its large budgets, which had not been run to their end. It is open, and has not been shown on the real code.

**How it showed.** A cell forms again, as after two members have lost their disks, or one has rebooted. Its leader A logs a promise to another region while in doubt, and a verdict that nobody else gets. A presumes that verdict, to rebuild B. C is then elected, and ends the same recovery with a verdict of its own. A is now stale, and switches to a copy of C's from before the promise. So "a rebuild costs a member's disk no confirmed write" fails.

**Cause.** A copy must reach the leader's last recovery only if that is of another generation than the member's (`owedTo`, in `group/rebuild.go`). Here both verdicts are of one generation. And what is owed without a recovery leaves out provisional entries, although A's own verdict has established them.

**What is at stake.** Both other members have the promise by then, and A stops counting as unbroken. No client's write is confirmed in doubt. With such promises taken out of the model, the first budget holds to its end, in 6.7 million states. The others were not run so.

**Not tried.** Asking for the recovery whenever the leader lacks the member's end would bar this run, but not one whose copy begins before C's verdict. That needs a leader to presume provisional entries too.

**Test.** `TestARebuildCostsNoPromiseThatWasMadeInDoubt` is expected to fail. With `-large`, so do the three budgets that say so.
