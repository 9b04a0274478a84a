# A node that resumed ran abandoned writes over later ones

**Found by** a model, testing clients on real processes. go-redis gave up on a paused node, sent `SET paid` elsewhere, and then `SET shipped`. The node resumed, and the value was `paid`. The example shop charged for carts that had been replaced.

**Cause.** A request's time counted from when it was read, so one that had lain in a socket got a fresh 1.7 s.

**Fix.** The loop beats four times a second, and whichever thread first finds a gap of over a second declares a pause. Each connection is then refused everything until a read that began after the pause finds its socket dry. The accept queue is treated alike. A sender that may have been held up by a full socket gets another half second. The check is made once more after a call's deadline has been set, since a pause can begin between any two instructions.

A hang-up is no sign: a pipe half-closes and wants its requests run, and a load balancer may not pass a close on.

The shop now guards a change of the cart by its version, since a write that ended in doubt may land late for other reasons too. A checkout that loses to its own twin returns the order rather than 409.

**Cost.** After such a pause, or a stall of the loop as long, patient clients and bulk loads get `TRYAGAIN:` too. A change of the shop's cart takes a local read first.

**Not covered.** A request that [the network holds](write-held-back-by-the-network.md) for seconds looks new when it arrives. Only a guard stops that one.

**Tests.** `TestWhatWaitedThroughAPauseIsRefused`, `TestWhatWaitedToBeAcceptedIsRefused`, `TestWhatWasReadAheadOfAPauseIsRefused`.
