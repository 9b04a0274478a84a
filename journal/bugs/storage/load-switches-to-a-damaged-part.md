# A load switched to a part that was known to be damaged

**Found by** a model, reading the store.

A member's scrub found damage in what it had staged of a load. The load's last entry switches every member, so it gave up sound but older data for that part, and had to be mended.

**Cause.** Only a rebuild, or [a stranded leader](damaged-part-of-a-load.md), dropped a damaged part.

**Fix.** Any member now does as that leader did. It takes no more entries, applies those that it has, and drops the part. It is then gapped, and is rebuilt. Damage that is found once the last entry is in its log is mended after the switch, as before.

**Test.** `TestALoadSwitchesToNoPartThatIsKnownToBeDamaged`. The model `rebuilding` has gapped members, but no damage to a spare bank.
