# A script's own error passed for the cluster's

A model saw it, testing the Go client. A script returned the error `UNKNOWN user`, and the client sent it again. A write then got its stored outcome, but a read went on until its deadline, and ended in `ErrUnavailable`. `ERASED cart` became `ErrErased`, which says that the write has run.

**Cause.** A script may give any error, and `HS.DO` passed it on as the reply to the whole request. The client also matched codes by their first letters.

**Fix.** Where a script's error undoes a transaction, it gets `ERR` before any of the six codes that tell a request's fate. That serves every client, which a mark for the Go client alone would not. A plain `EVAL` gives what Redis does. The Go client compares whole codes.

A model that tested this found that the prefix was missing if the send was inside the script, as it was given only to programs already known to be atomic. Its script is `events/sending_scripts_error_passes_for_the_clusters.py`.

**Cost.** A program that looks for its own `UNKNOWN ...` from `HS.DO` finds it after `ERR`.

**Tests.** `TestAScriptsOwnErrorSaysNothingOfItsRequestsFate` in `internal/redis/command`, and `TestOnlyAWholeCodeGivesATypedError` in `client`.
