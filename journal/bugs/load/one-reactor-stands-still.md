# A pause of one reactor could be taken for shorter than it was

**Found by** a model, reading the change to [a reactor for each core](../../decisions/reactors.md). No release had the fault, and no run showed it.

After a pause of a second, a node refuses the requests that have lain in its sockets, as their clients may have gone on to later writes. That rule was written for one thread. With several, one can stand still while the others run, and there were two gaps.

- **The pause seemed to end too soon.** The others declare it once a second, as if it had just ended. A client that was held up by a full socket gets half a second from then to send the rest, which is refused too. That time could be over before the reactor ran again, and the rest would then have run. It now counts from when the connection itself notices the pause.
- **A late reactor vouched for an early one.** A beat had the time of the last reactor to answer it. One that answered first and then stopped could go unnoticed for up to 1.75 s. A beat now has the time of the first.

A beat for each reactor would spare the others' clients their refusals. But connections move between reactors, so each would have to remember where it had been. A second's stall of one thread is too rare for that.

**Tests.** `TestAFullSocketGetsItsTimeToRefillFromWhenItIsReadAgain`, `TestALateLoopDoesNotVouchForAnEarlyOne`.
