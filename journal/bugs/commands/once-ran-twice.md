# `SPOP` under `ONCE` replied with some members and removed others

**Found by** a model, testing requests on real processes. With no fault, eight clients popped from one large set. Of 48,000 members some 1,000 vanished, and 300 were handed out twice.

**Cause.** An outcome holds the reply in both protocols. To get the second, the program was undone and run again with the same draws. The client got the first run's reply, and the second's writes were committed. A random pick from a large collection also depends on what is in memory, so the two differed once another write had been applied to the slot. Both runs also shared one allowance of steps, which halved the limit on work.

**Fix.** A program runs once. All that depends on the protocol goes through `addShaped`, which under `ONCE` builds the other protocol's reply alongside. Outcomes are stored as before, so those of earlier releases are still answered.

Converting RESP3 to RESP2 afterwards would not do: a null may stand for a string or an array, and a list of pairs may or may not be flattened.

**Cost.** None. Such programs take half the time.

**Tests.** `internal/redis/command/once_test.go`. `TestOnceLeavesAProgramAllItsSteps` replaces a test that demanded the halved limit.
