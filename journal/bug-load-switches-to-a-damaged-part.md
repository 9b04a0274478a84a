# A load switches to a part that is known to be damaged

**Open. Found by** a model, reading the store.

A follower's scrub finds damage in what it has staged of a load. The load's last entry switches every member, so it gives up sound but older data for that part. It then counts as damaged, and is mended from other nodes.

**Cause.** Only a rebuild, or [a stranded leader](bug-damaged-part-of-a-load.md), drops a damaged part. The follower could instead count as gapped.

**Test.** `TestALoadSwitchesToNoPartThatIsKnownToBeDamaged`, which is expected to fail.
