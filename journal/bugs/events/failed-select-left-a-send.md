# A failed command without a key did not undo a send

A model found it, testing sends. In a `MULTI` with a debit and a send, `SELECT 1` or `PING a b` failed, and both writes stood. The manual says that any failure undoes such a transaction.

**Cause.** A node answers such commands itself, so the home never heard of the failure.

**Fix.** A transaction that writes takes the first such command to its home too, where it fails again. Without a send, that reply is left out. The node cannot decide alone, as a script may work out a send's name as it runs.

**Cost.** For `SELECT 1`, the error of a transaction that is undone says that `SELECT` is not allowed there.

**Tests.** `TestAFailedCommandWithoutAKeyUndoesASend` in `internal/redis/server`, and `events/failed_select_does_not_undo_a_send.py`.
