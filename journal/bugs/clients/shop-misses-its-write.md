# The example shop missed its own write after overlapping requests

A model found it, testing clients: twice in 15,000 requests, and then in 18 of 20 views with a script. It took no fault. A browser with two session cookies changed its cart in us-east, and was at once shown the older cart in us-west, its home.

**Cause.** Our [fix for overlapping answers](shop-puts-back-an-older-cookie.md) replaced several cookies by a strong read of a key that nobody writes. We took its token to cover the whole partition. A strong read waits only for pending entries that wrote what it reads, and a write from a neighbouring region is confirmed there half a round trip before its home applies it. The store kept its promises, but the manual did not say what that token covers.

**Fix.** The shop catches up with a write that changes nothing. It is logged behind every entry of the lane, so its token covers all that any cookie could.

Reading with each cookie's token in turn was the other way. It gives no one token for them all if the client changes its node or region between those reads.

**Cost.** After requests that overlapped, the next waits for a confirmed write, and leaves a `ONCE` id for a day.

**Test.** `TestSeveralCookiesShowTheLatestWriteOfAny`, and `clients/shop_with_two_cookies_misses_its_write.py`.
