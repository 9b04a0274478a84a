# Two faults in the indexes of ONCE ids

Both were found by reading, before any release, and both need an erasure. The tests of indexes had no erasures, and those of erasure had no concurrent lookups in indexed files.

## A used id could seem new

`MayHave` looked in the table and then in the indexes. That is safe while ids move only from the table to an index. But a purge writes a file's outcomes again, which moves them back into the table, and then drops the file's index. A lookup that was interrupted between its two halves, for as long as one commit takes, found the id in neither. The write would have run twice. `Get` already tried again if the set had changed, but it is never called once `MayHave` says no.

`TestNoIDIsMissedWhileItsIndexedFileIsWrittenAgain` failed five times of five, each within 0.1 s.

| Option | Verdict |
|---|---|
| Look in the table a second time | A lock and a probe for each new id, and the id may have moved again. |
| **Check that the list of indexes did not change during the look in the table** | One atomic load. If it did change, the answer is "maybe", and `Get` decides. |

## Repeated keys stopped the node

The filter's library takes a few repeated keys, and gives up on many. A file has a partition's marker once for each erasure of it. An error in upkeep stops the node, every replica has the same keys, and a restart would have come to the same file again.

The hashes are now made distinct first. `TestAFileThatRepeatsIDsIsIndexed` failed with "too many iterations" without that.
