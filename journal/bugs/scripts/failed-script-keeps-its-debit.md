# A failed script kept its debit, and paid nobody

A model found it, testing rights and scripts, with `test/faults/access/failed_script_keeps_its_debit_without_its_send.py`. A script took 300 from Ann. A command then failed before its `HS.SEND`, or the send itself was refused. Ann was left with 700, and Bob got nothing. The other way round, a debit that failed under `redis.pcall` let the send go out.

**Cause.** A program was undone only once a send had been stored, and only for an error that the script did not catch.

**Fix.** A script has a send as soon as a string in its source or one of its arguments names `HS.SEND`, or it tries to call one. Any failure of a command then undoes the transaction, caught or not. That includes a `nil` argument, which never reached the runner, and a failed read, which can skip a send inside `pcall(function() ... end)`. A sent script is judged by itself, and not with the rest of its parcel.

**Cost.** A script with a send can no longer probe a key's type with `pcall`, and must use `TYPE`. A name that is put together at run time is seen only once it is called.

**Not taken.** Making every script atomic would break Redis's rule for those that never send. Searching the whole source would count comments.

**Test.** `TestAScriptsPaymentIsAllOrNothing` in `internal/redis/command`.
