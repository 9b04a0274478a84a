# The example shop put back an older cookie

A model found it by reading. If a slow answer reached the browser after a later write's, its token replaced the newer one. The next page, in another region, could then miss that write.

**Cause.** All answers set one cookie, and a browser keeps the last to arrive.

**Fix.** Each answer sets a cookie with a new name, and deletes those that its request had. A request with several begins with a write that changes nothing, whose token covers them all. It was [at first a strong read](shop-misses-its-write.md). Leaving an unchanged token unset was not enough, as a read changes it too.

**Cost.** One write after requests that overlapped.

**Test.** The last step of the shop's test, in `examples/larkspur`.
