# `finish-upgrade` passed a node that had just gone back

**Found** by a model, testing upgrades: `upgrade/finish_passes_a_node_that_went_back.py`. The node then exited.

**Cause.** The order trusted the directory, where a node lists what it reads about a second after it starts.

**Fix.** The node that takes the order first greets every other, and goes by what each says in its hello. Asking from the command would have left `HS.ADMIN FINISH-UPGRADE` as it was.

**Cost.** A node that is down holds the order up, even if it had been upgraded.

**Test.** `TestTheNextReleaseRollsOut` now gives the order just after a node has gone back.
