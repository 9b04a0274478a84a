# `INFO` said `loading:0` while a node was loading

**Found by** a model, reading the code. ioredis waits for that field before it sends anything.

**Cause and fix.** It was a constant. It is now 1 for as long as requests get `LOADING`.

**Test.** `TestInfoSaysThatANodeIsLoading`.
