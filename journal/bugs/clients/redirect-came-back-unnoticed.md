# With no fault, a request was refused as redirected behind later ones

**Found by** a model, checking a recorded run. It happened to 4 of 642,124 requests.

**Cause.** A new primary asked for the old one's [redirects](../../decisions/redirects-keep-their-place.md) only on a connection that was new to the shard. A client that follows `MOVED` for one slot at a time comes back on a connection that has long used it. Its request then ran unnoticed, and its entry stayed. Another client's first request later passed that entry, and the next equal request was refused. The client's own later requests at the old node also waited a second, in which newer ones could pass them.

**A wrong guess** was that one client's request had taken the place of another's equal one. That does happen, but refuses nothing.

**Fix.** The old primary gives the new one a copy of the entry before it answers `MOVED`. While a node has a copy, it asks for the redirects before any such client's request for that slot.

**Cost.** A redirect of such a client takes a round trip in the region, or 0.25 s if the new primary is silent. It needs format 7.

**Tests.** `TestARedirectedRequestIsKnownOnAConnectionThatHasLongUsedTheNewPrimary` and `TestANoticeOfARedirectStartsNoDrain`.
