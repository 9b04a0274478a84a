# A former mover's step made a split skip slots

**Found by** seed 23000665 of `TestShardsSplitUnderFaults`, one in about 10,000 seeds with splits, and before any release had those. The new shard lacked a confirmed key, and the next patch to it did not fit. The parent then deleted its copy, so **this lost data.**

**The cause.** A mover has many steps under way, and each named only the serial number that it follows. A mover sent steps 1 to 16, lost its lead and was paused. Only seven became final. Other movers took steps 8 to 12, which brought the child to four of its eight parts. The first one woke, and its step 13 was taken, as the number fitted. That said that six parts were whole. So two were never copied.

**Why nothing had shown it.** The model has one step under way for each mover, and then the number does name the state that the mover saw. The window came later, and the model was not changed. The other movers must also stop at just a number that the former one still holds.

**A wrong guess** was that the parent's deletions had passed a patch in another lane, as the failure came while they ran.

**The fix.** A step also names the author of the one that it follows, and is taken only after that. A mover that gives steps up takes a new name, so that none of them can follow its own later ones. That second part comes from reading, and has no test. The model still has no window.

**Tests.** The row "behind another mover's" of `TestAStepIsTakenOnlyInItsTurn`. The seed passes with the fix.
