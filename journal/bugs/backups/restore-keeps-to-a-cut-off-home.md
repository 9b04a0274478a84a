# A restore kept to a home that was cut off

**Found by** a model, testing backups, with `test/faults/restore/restore_keeps_to_a_cut_off_home.py`.

**The problem.** While a region was cut off from the others, none of its users could be restored.

**The cause.** A user's writes went only to their home in the backup, if that answered at all.

**The fix.** After three seconds in which that region is cut off or gives no answer, chosen users' writes go to `--addr`. An attempt waits ten seconds for its answers, as the first fix took minutes over a silent region (`restore_keeps_to_a_silent_home.py`). A whole restore still waits, as it must keep the homes.

**The cost.** None.

**Test.** `TestAUserIsRestoredAlthoughTheirFormerHomeIsCutOff` and `TestARestoreSoonLeavesAHomeThatIsSilent`.
