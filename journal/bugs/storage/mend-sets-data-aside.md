# An ordinary mend set data aside as given up

**Found by** a model, testing the store.

**How it showed.** One bit flipped in a follower's table while users wrote. After the mend, status said that the node had set aside data that the cluster went on without. A second copy of the shard stayed in `store/given-up-…`, and could fill the disk.

**Cause.** Every switch to a copy set the old data aside if it had final entries that the copy lacked. A follower that is only damaged goes on applying entries while it copies, so under writes it always has some. But it keeps its log, and applies them again.

**Fix.** Nothing is set aside when the log outlasts the switch. `Group.KeepsLog` decides both that and whether `Restore` resets the log. It costs nothing.

**Test.** `TestAMendUnderWritesSetsNothingAside`. The scripts in `rival_test.go` show that data which is given up is still set aside.

**Later.** Data that really is given up now waits for room: `TestSettingAsideWaitsForRoom`.
