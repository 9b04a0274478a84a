# A local proxy exposed the profiles

A model found it among the manual's warnings. `/debug/pprof/` is served only over loopback, and a proxy on the same machine made every caller look local. Profiles have no user's data, but slow the node.

**Fix.** A request is refused if it has a header by which proxies name their caller. One that adds none, or passes on plain TCP, sends the same bytes as a local caller, and cannot be told from one.

**Test.** `TestProfilesAreNotServedThroughALocalProxy` in `internal/node`.
