# A whole restore lost homes and pins

**Found by** a model, testing backups, with `test/faults/restore/silent_region_loses_homes_and_pins.py` and `moved_user_returns_to_the_tags_region.py`.

**The problem.** The users of a region that stalled for three seconds went elsewhere, without their pins. So did a user whose tag named the neighbour of their home. The restore exited with 0.

**The cause.** It left each home to follow from where the first write was sent. A region that did not answer at once counted as one that the cluster lacks.

**The fix.** The cluster's layout says which regions it has. Each user's home is then ordered by `HS.MOVE`, which is repeated until that region takes it, or the restore fails. Homes in a region that an old backup does not name are counted, and make the command fail once all the data is restored.

**The cost.** One more write for each user whose tag does not name their home.

**Test.** `TestAResumedRestoreKeepsHomesAndPinsAndNoErasedUser`.
