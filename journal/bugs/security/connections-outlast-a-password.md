# Connections outlasted a leaked password

**Found by** going through the manual's warnings. It told operators to send `CLIENT KILL USER` to every node and gateway after a leak.

**Cause.** A connection remembered only its user's name, so removing a hash stopped only new sign-ins.

**Fix.** It also remembers the hash that its password matched. While its user lacks that hash, it has no right, and its requests get `NOAUTH`. That includes a blocked pop and an open transaction. It can sign in again.

**Turned down.** Closing the connection, as for a removed user: a client that has the new password would connect again and repeat the writes whose replies it had not read. For the same reason it is not treated as one that never signed in, which is closed after 30 s, or at its first large request.

**Costs.** A program that takes the new password only for new connections must connect again before the old hash goes. A new hash of the same password counts as another password, as the node cannot compare two hashes. Such a connection keeps its seat until its client or `CLIENT KILL` ends it.

**Tests.** `TestARemovedPasswordEndsItsConnectionsRightsAndClosesNone`, and `operator/credentials_change_under_load.py`, whose long-lived connections now sign in with the new password.
