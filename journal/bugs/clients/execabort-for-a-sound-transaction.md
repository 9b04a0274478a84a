# A node that had just started gave `EXECABORT` for a sound transaction

**Found by** a model, checking recorded runs.

**It showed as** `EXECABORT` from a node on an empty folder, for a transaction with a script or a send. Nothing ran, but a client does not try that again.

**Cause.** Until it knows its founding, a node refuses those commands. A transaction knew only two kinds of refusal, and took any other for the command's own fault.

**Fix.** `EXEC` reports any refusal of a queued command.

**Cost.** None.

**Tests.** `TestARefusalIsNoMistakeInATransaction`.
