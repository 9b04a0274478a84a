# One library call outran a script's limit on time

A model found it, testing rights and scripts, with `test/faults/access/one_library_call_outruns_the_time_limit.py`. `math.max` of 7,900 long numerals held up other users for seconds.

**Cause.** The interpreter looks at its timer only between calls. One string can be passed thousands of times, so the heap's limit did not bound a call.

**Fix.** Functions that convert any number of arguments first add up their lengths, and those count as memory. A trial of every library function with twelve kinds of hostile arguments found no other that ran on.

The compiler took 13 s for a chain of 52,000 `or`s. It now reads its source in small pieces, and stops at the limit. Its own check comes only every 64 KiB, which was seconds apart. It resolves `goto`s in one go, so a script may have 4,096. Waiting for another long script to compile ends in `TRYAGAIN`.

**Tests.** `TestNoLibraryCallOutrunsTheLimit` and `TestTheCompilerObeysTheLimit` in `internal/redis/script`.
