# A user's own repeat was refused after their gateway's upgrade

**Found by** a model, testing [the sealing of stored replies](../security/limited-user-reaches-further.md) on real processes. No release had it.

A user with patterns ran a debit under a `ONCE` id through a gateway of v0.7.0. The repeat through a newer process got `NOPERM`, as if it were another user's. The debit did not run twice.

**Cause.** A user's name travels as the last of their patterns. That gateway sends none, so the home took a real pattern for the name.

**Fix.** Patterns without a name neither seal a reply nor are refused one.

**Cost.** Through a gateway of v0.7.0, stored replies are as open as they were in that release, until it is upgraded.

**Tests.** `TestAUsersOwnRepeatIsAnsweredThroughAGatewayThatSendsNoName` and `upgrade/old_gateway_seals_a_users_own_repeat.py`.
