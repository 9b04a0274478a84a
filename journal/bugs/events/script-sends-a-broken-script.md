# A script could send one that does not compile

A model found it by reading. A script made a debit, and sent a script with a syntax error. The debit stood, and the send failed at its receiver. The same send in a `MULTI` fails the transaction.

**Cause.** Only the socket compiled a script that was to be sent, and a script's commands pass no socket.

**Fix.** The home compiles it when a script sends it. It also refuses one that has the flag `no-writes`, as the socket does.

**Cost.** The first such send takes the compiler's time.

**Tests.** `TestAScriptsPaymentIsAllOrNothing` in `internal/redis/command`.
