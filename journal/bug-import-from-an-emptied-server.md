# An import deleted its copies when the source came back empty

**Found by** a model, while fixing the import.

**How it showed.** After a restart without data, or with another server at the same address, a resumed import deleted all that it had copied.

**Cause.** A server was known by its address alone.

**Fix.** The state has the source's process and replication ids. If a server shares none, and lacks over half of its share of the keys, the import stops. Every deletion first waits for a survey that finds the source unchanged.

**Cost.** A deletion takes up to 100 ms longer. A source that restarts on an older snapshot, with most of its keys, is still followed.

**Test.** `TestAnImportTouchesOnlyItsOwn`.
