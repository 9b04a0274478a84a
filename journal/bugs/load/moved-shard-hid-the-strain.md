# An overloaded node showed no strain as it moved a shard

**Found by** `TestAGatewayLearnsOfItsLeadersStrain`, which failed in about one seed of twenty, and traced by a model.

**Cause.** A shard takes its reactor's gauge along when it moves, but the last readings stayed where they were. If the old reactor had the next turn, the node reported no strain until the new one had had its own. And the lateness of the turn that made the move went to the wrong gauge, so that the right one began to fall.

**Fix.** The move reads the gauge first, and exchanges the readings too.

**Tests.** That one, unchanged, and `TestMovingAShardToAnotherReactorHidesNoStrain`. A first version of the latter demanded that the strain stay above half, but it may fade while the simulation keeps moving the shard to idle reactors.
