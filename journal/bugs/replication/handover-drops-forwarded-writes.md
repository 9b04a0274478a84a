# A handover failed the writes that were on their way to another region

**Found by** a model, testing handovers. v0.6.0 has it too.

**It showed as** `UNKNOWN` for clients of other nodes, when the shard's leader got a SIGTERM while a write of 1 MB was crossing to its home. Small writes behind it failed too.

**Cause.** The new leader's letters arrived first, and the home then dropped those of the earlier term without a word. The old leader waited for their receipts until the deadline.

**Fix.** The home declines such a write, in its channel's order, with a receipt. The old leader hands it back to its router, which sends it through the new one. Requests that wait for an earlier one are no longer forgotten at a change of term.

**Cost.** Such a write crosses twice. One that is declined over 0.5 s after the handover gets `TRYAGAIN`, as does any whose old leader runs v0.7.0.

**Turned down.** The old leader could wait for its writes before it hands over. That would delay every handover, and could not help one that a fault forces.

**Tests.** `TestAHandoverFailsNoWriteThatIsOnItsWayHome` and `handover/handover_drops_forwarded_writes.py`.
