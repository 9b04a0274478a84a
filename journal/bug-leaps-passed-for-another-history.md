# Several leaps passed for another history

**Found by** the simulation, in seed 3 of `TestStreamsUnderFaults`, once other changes had shifted it.

**How it showed.** Recoveries made a lane's epoch leap three times before it had a new owner. A reader of the shard's stream got that owner's first entry in one region, and went on at a replica that had yet to apply it. It was told that its history had been given up. Backups and feeds are such readers.

**Cause.** A shard that starts empty draws a high epoch, so a cursor far above a replica's last applied entry was taken to be from another history. Over two leaps counted as far.

**Fix.** The cursor is compared with the epoch that the replica has promised, if that is higher.

**What is left.** A replica that has not heard of the three leaps still does this. Counting only epochs that starting empty can have drawn would cure that for a first history. It was tried, and failed `TestACursorBeyondALaneThatStartedEmptyIsRefusedWhateverItsEpoch`, which uses lower ones.

**Cost.** None.

**Tests.** That seed. `TestACursorThatIsSeveralLeapsAheadIsNotContradicted` is expected to fail, on what is left.
