# The Go client took `NOSCRIPT` for a write's outcome

**Found by** a model, testing the Go client. A debit by `EVALSHA` ran, and ended in an `*UnknownError`. The nodes then restarted, and `WriteOnce` with its id gave a plain `NOSCRIPT`, as for a write that never ran. A changed password did the same.

**Cause.** There were two lists. Within a call, only two errors ended a doubt. Between calls, all but three did. The socket's node gives many errors before any home has seen the id.

**Fix.** `WriteOnce` now begins in doubt, and one rule serves both cases: only a stored outcome ends it. A script can give any error, so the text cannot show which errors are stored. The server knew already, and now says so to a connection that has sent `HS.CLIENT STORED ON`. The client's connections for retries send that. `ErrErased` ends a doubt too, and its comment no longer says that nothing was written.

**Rejected.** Adding four codes to the second list would have missed every refusal that begins with `ERR`. Using the first list alone would have left a write that failed with `WRONGTYPE` unknown for ever.

**Cost.** One more round trip to open a connection for retries. Through a node or gateway of v0.7.0, which marks nothing, a doubtful write that has failed stays unknown, unless a guard failed.

**Tests.** `TestAnErrorFromBeforeTheHomeSettlesNoEarlierCall`, `TestAStoredErrorSettlesADoubt` and `clients/go_client_settles_a_debit_with_noscript.py`.
