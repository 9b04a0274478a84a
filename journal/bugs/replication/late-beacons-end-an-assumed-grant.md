# A former owner's late beacons freed a new leader from a lease

**Found by** a model, reading the code for handovers. It was not seen on real processes.

**It showed as** a cell that consented to a takeover within a second of its election, in a test that delivers the beacons by hand. An owner may then still have had its lease, and answered a strong read with old data.

**Cause.** A new leader assumes that its predecessor has just granted a lease. It dropped that at a beacon of the owner that its log named, and ended the grant once that owner had sealed itself. But the predecessor may have granted a lease to the next owner, without having committed its seal.

**Fix.** The assumption lasts for a whole lease, whatever beacons come.

**Cost.** A drain or a return of a lane starts up to a second later after an election.

**Tests.** `TestAFormerOwnersLateBeaconsFreeNoNewLeaderFromALease`.
