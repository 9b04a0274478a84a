# A token from a fast clock outlived its writes

**Found by** a model, testing clocks and orders, with `replication/token_from_a_fast_clock_passes_an_order.py`. A session began on a node whose clock had just been set an hour ahead. Its writes were then given up, and it read older values with no `BADTOKEN`.

**Cause.** A shard refuses the sessions that began before such an order. While a process did not know the agreed date, it dated new sessions by its own clock.

**Fix.** It takes the least that the last agreed date can have become. A date that is too early can only end a session needlessly. A process that has yet to agree on any date gives its sessions none, so they count as older than every order.

**Rejected.** Refusing new sessions until then. A gateway that restarts while it reaches no other region would serve no `HS.DO`, in any cluster.

**Cost.** If an order has ever given up a shard's data, that shard gives `BADTOKEN` to a session that began before its process had heard any other region's clock.

**Tests.** `TestASessionIsNeverDatedByTheMachinesClockAlone` and `TestASessionThatBeganOnAnUncheckedClockIsOlderThanAnyOrder`.
