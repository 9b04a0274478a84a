# A gateway of v0.6.0 gave sessions wrong answers

**Found** by a model, testing upgrades. After an order had given up data, such a gateway let a session go backward (`upgrade/old_gateway_passes_a_lost_token.py`), and began sessions that every node refused (`upgrade/old_gateway_issues_bad_tokens.py`). It also could not start on the files that `init` wrote for cluster ports (`upgrade/old_gateway_cannot_restart.py`).

**Cause.** The manual let it stay after `finish-upgrade`, but format 5 has no room for the date at which a session began.

**Fix.** `finish-upgrade` is refused while any node has such a gateway connected. From format 6, nodes refuse it at the handshake, and close any connection that it still has. Status names it by its host, and is not healthy while it is refused. Cluster ports and new regions come only after the upgrade is finished, so `init` no longer stops a gateway that is allowed.

Refusing only its calls with a session, and only after a rollback, would keep it serving for longer. But a new session's first call has no token, so a node cannot tell it from a plain one.

**Cost.** Those gateways must be upgraded sooner. A v0.6.0 gateway can give its clients only `TRYAGAIN`, and has the reason in its log. The three scripts now stop the gateway for the order, and start it again before their faults.

**Tests.** `TestAGatewayWhoseSessionsHaveNoDateIsNamedAndThenRefused`, and `TestTheOldestSpokenReleaseIsUpgradedAndPutBackWithoutAStop` with the real release.
