# Several leaps passed for another history

**Found by** the simulation, in seed 3 of `TestStreamsUnderFaults`, once other changes had shifted it.

**How it showed.** Recoveries made a lane's epoch leap three times before it had a new owner. A reader of the shard's stream got that owner's first entry in one region, and went on at a replica that had yet to apply it. It was told that its history had been given up. Backups and feeds are such readers.

**Cause.** A shard that starts empty draws a high epoch, so a cursor far above a replica's last applied entry was taken to be from another history. Over two leaps counted as far.

**Fix.** The cursor is compared with the epoch that the replica has promised, if that is higher. If it is still far above, only a leader that holds its lease and has a fresh copy says that the history is gone. Any other replica may have missed the leaps, so it says that it is unavailable, and the reader tries the next.

**A failed attempt** counted only epochs that starting empty can have drawn. That cures only a first history, and failed `TestACursorBeyondALaneThatStartedEmptyIsRefusedWhateverItsEpoch`.

**Feeds** were hardly at risk. A relay declares a gap only after 30 s of such refusals while it owns a lane, and an owner has promised every leap.

**Cost.** A reader of a history that is gone may learn so only once some leader is fresh.

**Tests.** That seed, and `TestACursorThatIsSeveralLeapsAheadIsNotContradicted`.
