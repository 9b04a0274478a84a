# A new leader took a slow region to be keeping up

**Found by** a model, testing slow regions. Just after a SIGTERM of the home's leader, `HS.MOVE` sent users to a region that was 30 s behind. And that region's reads, which its home was answering, were refused for some seconds.

**Cause.** A tenure told who lags from its own history, so for its first 0.7 s nobody did. It allowed moves, and sent the slow region every new entry, ahead of the answers to its reads.

**Fix.** Until the tenure is old enough to tell, a region is unproven unless its beacon shows what has long been final here. A new leader counts all that it inherits as final for long. An unproven region takes no part in a move, and is sent entries only while they come to less than 64 KiB. The nearest is trusted until it is heard, so that the usual change of leader takes no longer.

**What failed.** Holding back only what is not urgent. A new leader has heard nobody, so the entries that it inherited were urgent for all. Those 250 kB alone held the answers up for 5 s.

**Cost.** Under heavy writes, far regions get a new leader's first entries up to a round trip later, and a move in that time is refused.

**Test.** `TestANewLeaderTakesNoLaggardToBeKeepingUp`.
