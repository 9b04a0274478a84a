# A busy node refused a right password

**Found by** a model, testing clients on real processes. At a node that had just restarted, `AUTH` got `TRYAGAIN`, and iovalkey failed all 1,263 commands in its queue. None had run.

**Cause.** An attempt waited one second for its turn at the slow hash. That limit is for floods of guesses, but on a busy node one hash of the right password takes longer.

**Fix.** It gives up only once four wrong passwords have also been hashed since it came. Right ones are hashed once for each user, so the wait has an end.

**Cost.** In a flood from one source, a refusal takes some 2 s instead of 1.

**Tests.** `TestASlowHashRefusesNoRightPassword` and `clients/busy_node_refuses_a_password.py`. `TestKnownPasswordsNeedNoTurnAtTheSlowHash` stood for a flood by holding the turn, and now counts guesses as well.
