# With two regions, one slow node cost a takeover

**Found by** the simulation (seed 4005984 at 5fdd89ba), and traced by a model.

**How it showed.** us-east's leader became very slow, and handed over after 0.8 s. us-west's lease had run out just before, as no third region could renew it. Its users then waited another 1.2 s, until it had taken its own lane over.

**Cause.** An owner whose lease had run out went on in its epoch only if too few regions were in touch for a takeover. Otherwise it bid, and a new leader consents to no bid for a second.

**Fix.** Of two regions, neither can take a lane over without the other's seal. So an owner that has sealed nothing goes on as soon as the other cell serves, just as a new leader of its own cell would. It still confirms nothing without that cell.

**Cost.** None.

**Test.** `TestALeaseThatRunsOutBetweenTwoRegionsCostsNoTakeover`.
