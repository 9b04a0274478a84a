# A name's former holder was taken back

**Found by** the review of [twins](../../decisions/twins.md), and then by a model on real processes. A node ran for a while on another disk, and then on its first again, with no reboot. One bit had flipped in a peer's `holders`. The two vouched for their cell by their marks, served stale strong reads, and lost 100 confirmed writes.

**Cause.** A peer's marks said that it had forgotten nothing, although it had forgotten who once held the name. A file that did not parse was ignored, and so was one that was missing, old or never written. A peer also kept only 32 former holders.

**Fix.**

- The table of marks has a checksum of the file. If that differs at a start, no mark vouches for anything, so a former holder finds no second member to go on with. A checksum in the file itself would have missed a file that is missing or old.
- The marks are demoted, and not dropped. They still show what an old disk has lost.
- No former holder is forgotten. A hello lists the last 1,024, for peers that have lost theirs.
- A hello also names the addressee's last known holder. A new holder that was only ever dialled did not learn of its predecessor.

**Cost.** The file grows by 20 bytes with each reboot in the region. The marks of v0.5.0 have no checksum, so the first start after the upgrade counts as a reboot.

**Tests.** `TestMarksVouchOnlyBesideTheirTiedFile`, `TestNoFormerHolderIsForgotten`, `TestAHolderLearnsOfItsPredecessorFromAPeerThatDialsIt`, `TestAMemberThatForgotTheHoldersVouchesForNothing`.

**Left.** A peer that has lost its file learns the former holders from the present one. If it catches up from the third member without ever meeting that, it still knows of none.
