# The import's random test waited for a count that never came

**Found by** CI, once, in `TestAnImportFollowsRandomCommands`.

**How it showed.** The test had listed three hashes with expiring fields, and waited in vain for Valkey to count three. It counted two. The import played no part.

**Cause.** The test made its list once, 3 ms after giving a field 1 ms to live, and took any time left for a lasting one. Most likely that field was still alive by Valkey's clock, and expired just after. That was not reproduced.

**Fix.** The test waits for nothing, and uses no count. A hash is unfit if a field has over a minute left. One that Valkey still dumps with other expiring fields is deleted before the cut-over.

**Test.** Ten runs of its four seeds passed on busy cores.

**A wrong guess.** Valkey's count was suspected. It stayed right after each of ten commands on an overdue field.
