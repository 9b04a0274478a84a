# A damaged cell froze for a region that had no copy to give

**Found by** seed 3013034 of `TestSeeds`, one of about 13,000. Seed 12 of `TestStreamsUnderFaults` logged the same loop at 8a4c2e5c.

**How it shows.** All three members of a cell are damaged, and the regions that are up have applied less than it has. The cell logs `no member has sound data` and `no region has offered sound data` every 2 s, and is frozen for all but 10 ms of that. So it serves none of its sound keys, and gives the others no entries with which to catch up.

**Cause.** The cell freezes only if some region could send a copy. That test asked with empty needs, which any live region meets. Once frozen, it asked with its real needs.

**Fix.** The cell freezes once some region has reached where the cell was when it began to look. My first version asked for all that the cell had applied by then. A second reader saw that every beacon trails that under steady writes, so the cell would never have been mended. They also found two places in the status that matched the text of a wait by its ends.

**A wrong guess** was that this alone would mend the seed. There the other region waited for an operator's `vouch`, and the damaged leader's status named its damage in place of that order. No copy could come before the order, so the status now names the order first, and then the damage. My first version left the damage out, and `TestDataThatIsDamagedEverywhereIsRefused` caught that in a run whose cells all waited for each other.

**Test.** `TestADamagedCellDoesNotFreezeForARegionThatIsBehindIt` fails without either change, and `TestADamagedCellIsMendedUnderDenseWrites` with my first version.

**What is left.** With both changes, that seed 12 no longer loops, but still waits. Four of its five regions have restarted, and so heed each other only once the fifth has recovered. That one is damaged, and needs a copy with an entry that only another damaged region has applied. The sound regions' statuses name `vouch`, which the seed's operator does not give. No write is lost. No script reaches this, so it is among [the leads](../../leads.md#the-core-and-folders).
