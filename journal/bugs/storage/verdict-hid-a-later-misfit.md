# A verdict hid a later misfit of the same key

**Found by** a model, testing the store on real processes. A value was lost in a [dispute](wrong-data-spread.md), and its key was deleted and written again. When a patch later did not fit that key in one replica, no dispute opened. That region answered `ERR stored value is damaged` for good, while the others had the value and status was healthy.

**Cause.** A verdict excused the names of the lost values, and all markers were alike.

**Fix.** A marker ends in the hash of the value that it stands for, which its last patch carries, and a verdict excuses a name with that marker. Composing patches keeps the last one's hash, so replicas agree on the marker however they batch them.

**Cost.** Eight bytes in a marker, which no release has written. A replica that replays several misfits of one name from the log after their verdict can open one more dispute.

**Tests.** `TestAVerdictExcusesNoLaterMisfitOfTheName` and `storage/excused_name_hides_a_second_misfit.py`.

## A second misfit with the same result

A patch that should give the very bytes that were lost left the same marker, and was excused too.

**Fix.** A delta's hash has a spare bit, so each result has two names. A home has the verdict before it orders anything, and takes the other name if the marker would be an excused one. Replicas need no more state.

| Option | Verdict |
|---|---|
| End the excuse when the name is written | It must be saved, and travel with each copy. A reader of an older snapshot would open a needless dispute. |
| Log such a change whole | A home that is wrong again would overwrite the sound values, unnoticed. |

**Cost.** 63 bits of the hash are compared. While a verdict excuses anything, a home hashes each patch's name.

**Test.** `TestAVerdictExcusesNoLaterMisfitWithTheSameResult`. It used to apply a patch that was made before the verdict, which no home orders after one. It now has a home with the verdict make it.

**Not shown on real processes.** Two scripts, with a hash and with a long string, failed to show it without the fix, and were dropped. A record has a random version, a member's name has a random id, and the commands that were looked at read a member before they change it. So it may be that only the store's own interface could reach it.
