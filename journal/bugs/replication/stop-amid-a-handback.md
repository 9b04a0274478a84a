# A SIGTERM amid a handback left lanes without an owner

**Found by** a model, testing the store.

**How it showed.** A node got SIGTERM 0.2 to 0.3 s after its region was undrained. Its cells' lanes had no owner for about 1.4 s, and were then taken by force. Clients of other nodes got `UNKNOWN` and `TRYAGAIN`. Nothing was lost.

**Cause.** A leader that is told to stop handed over at once, even between sealing a lane and opening it. Its successor knew of no takeover, and sat out a lease before it bid again. [An earlier fix](late-cell-loses-its-lane.md) had covered only the return of the lead.

**Fix.** It hands over once no bid of its is that far, and each opening is committed in its cell. The return of the lead waits for the same.

**What failed.** Waiting only for the bid. The script still met one to three forced takeovers, as a successor cannot resume a tenure whose opening it lacks. The test had missed that with its fast disks.

**Cost.** Such a stop begins up to a few round trips later.

**Tests.** `TestALeaderThatIsToldToStopFirstTakesTheLaneThatItHasSealed`, and `operator/stop_amid_a_handback.py`.
