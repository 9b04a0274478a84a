# Large reads took a node to several times its `memory`

**Found by** a model, testing limits on real processes: a hundred `MGET`s of 56 MiB at once. It is still open for small nodes.

**Cause.** The [budget](../../decisions/dear-calls.md#replies) bounds what is in use: a heap profile of a node with 64 MiB showed 257 MiB, of which replies were 184. The rest was garbage, and pages that had not been given back. The collector's limit went by the machine, and not by `memory`.

**Fix.** The runtime's limit is twice `memory`, and at least 384 MiB, less what it does not count. After each collection it is raised to a quarter above what is in use, if that is more. A fixed one would have a node with many `ONCE` ids do nothing but collect.

| `memory` | Peak before, MiB | After |
|---|--:|--:|
| 64 MiB | 546 to 715 | 397 to 480 |
| 256 MiB | 734 | 527 |

The first row is of seven runs or more, and the second of one, on a busy host. Two of seven runs of the script with the fix had an election, and none of five without. Four pairs in turn had none.

A dear run also went on after its call had been refused, keeping its turn and its reply. It now looks at the clock every 1,024 steps. A read that its shard's leader got from the client itself is never refused for its time, and still runs to its end.

That quarter at first left out what the runtime holds beside the heap: see [the window for the whole process](../../decisions/process-window.md#what-else-was-wrong).

**Cost.** Once what is in use nears the limit, the collector runs up to twice as often.

**Left.** The largest reply is 64 MiB and the least budget 128, which one more reply may pass. So a node with 256 MiB or less can still take over twice that. Fitting it in takes lower limits on values and replies, or replies that are sent as they are built.

**Tests.** `TestGarbageIsBoundedAndWhatIsInUseIsNot`, `TestALateRunGivesUp` and `TestADearRunStopsAtItsDeadline`. `guards/large_replies.py` allowed 1 GiB. It now holds a node of 64 MiB to the manual's figure, and is expected to fail.
