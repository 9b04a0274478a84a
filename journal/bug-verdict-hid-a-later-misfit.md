# A verdict hid a later misfit of the same key

**Found by** a model, testing the store on real processes. A value was lost in a [dispute](bug-wrong-data-spread.md), and its key was deleted and written again. When a patch later did not fit that key in one replica, no dispute opened. That region answered `ERR stored value is damaged` for good, while the others had the value and status was healthy.

**Cause.** A verdict excused the names of the lost values, and all markers were alike.

**Fix.** A marker ends in the hash of the value that it stands for, which its last patch carries, and a verdict excuses a name with that marker. Composing patches keeps the last one's hash, so replicas agree on the marker however they batch them.

**Cost.** Eight bytes in a marker, which no release has written. A replica that replays several misfits of one name from the log after their verdict can open one more dispute.

**Still open.** A second misfit is excused if its patch should give the very bytes that were lost, and no other dispute came between. Ending the excuse when the name is written would cover that, but it would have to be saved with each checkpoint and travel with each copy. That was not tried.

**Tests.** `TestAVerdictExcusesNoLaterMisfitOfTheName` and `storage/excused_name_hides_a_second_misfit.py`. `TestAVerdictExcusesNoLaterMisfitWithTheSameResult` is expected to fail.
