# A replica that was not led kept its node's whole log

**Found by** a model, testing logs on real processes. One path between two nodes failed, and a disk of 700 MB filled, with 2 MB of data. A learner that was held back, and a cell that had lost two members, did the same.

**Cause.** Such a replica has entries that it never hears to be committed, so no checkpoint covers them. A node releases only the segments that none of its cells needs, and the others went on writing.

**Fix.** Once its log falls behind `kept_log`, the replica appends the same entries again, and uses those when they are durable. A replay takes entries that it already has for such a copy, and not for an overwrite, so a crash halfway costs nothing.

A log of over 64 MiB was at first left where it was. It now goes in pieces of that size. While the disk ends in some but not all of them the log lets go of no entry, since a replay that lacked the first entries would take the pieces for the whole log.

A disk that had filled counted as stalled, and so neither carried a log nor noted its ends, which keep segments too. It now does both, out of its last 32 MiB.

**Cost.** At most one byte is written again for every two that are new, so logs cannot push each other over the horizon for ever.

**Tests.** `TestReplicaThatIsNotLedKeepsNoOtherCellsLog`, `TestReplayOfEntriesThatWereAppendedAgain`, `TestALongLogIsCarriedInPieces`, `TestACarryThatIsCutShortCostsTheLogNoEntry`, `TestAFullDiskLetsGoOfTheLogThatFillsIt`.

**Rejected.** Presuming the entries, and saving a checkpoint. That does not work while a replica rejoins, stops at a change of members, and can cost a rebuild.

**Left.** Runs that damage has cut off, and remnants, are [not carried](remnants-pin-the-log.md), and stay until their cell is out of doubt. The node's other replicas then [stop taking entries](small-disk-stays-aside.md) before the disk is full. A disk that something else has filled carries no log of over 8 MiB, as it has nowhere to put it.
