# Whole scans missed what was there throughout

**Found by** a model, testing requests on real processes. Neither case needed a fault.

## `HSCAN`, `SSCAN` and `ZSCAN`

A collection was stored anew during a scan, by `ZUNIONSTORE` or a `RENAME` over it, and a quarter of its members were never returned.

**Cause.** A cursor is a place in the order of a hash, which was seeded with the collection's id, and a new value has a new id.

**Fix.** The seed now comes from the cluster's random id and the partition, and is stored in the record. Collections of earlier releases keep their ids as seeds, so a cursor also carries 20 bits of the seed, and starts again if they differ. That alone would have been right too, but a scan of a key that is rebuilt every second might never end.

**Cost.** Ten bytes in a large collection's record, under a new flag of format 5. A collection that is filled from part of a scan of another in its partition has bunched hashes, which makes its random picks less even.

## `SCAN`

A key was renewed at its home 60 ms before its end, and 230 of 5,499 scans in a far region left it out.

**Cause.** `SCAN` dropped a key whose deadline had passed in the local copy. Every other read asks the home.

**Fix.** A step returns such keys apart, and the connection asks about each with `EXISTS`. A margin for the copy's age would not do, as a renewal that has run may stay unconfirmed for any time.

**Cost.** A step that meets an overdue key takes a trip to its home, and gets `TRYAGAIN` if that cannot be reached.

**Tests.** `internal/redis/command/cursor_test.go` and `TestScanAsksTheHomeAboutKeysThatSeemOverdue`.
