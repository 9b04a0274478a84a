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

## The C library's memory

**Found** in a load of orders: a node with 128 MiB peaked at 555 MB, with no large value in sight.

**Cause.** With cgo, which `go build` uses by default, Pebble's cache of blocks comes from `malloc`. The bound knew nothing of that. And glibc keeps what is freed in an arena for each thread, so a cache of 32 MiB had grown to 106 after three minutes, and was still growing.

**Fix.** The process has one arena, and after each collection the bound gives way to whatever is resident that neither the runtime nor the tables account for.

| Largest node, MiB, with `memory` of 128 | In all | Go | Tables | C and stacks | Program text |
|---|--:|--:|--:|--:|--:|
| Before: twelve nodes, three minutes | 495 | 230 | 106 | 106 | 52 |
| One arena: six nodes, about a minute | 426 | 229 | 95 | 47 | 52 |
| And the bound knows of it | 403 | 205 | 84 | 61 | 52 |

Each is one run. The manual now names the least bound, which it had called three times `memory`.

**Cost.** A small node's collector runs more often. **Test.** `TestMemoryThatTheRuntimeDoesNotKnowOfIsCounted`.
