# An asyncio client that was idle through a restart repeated its next burst

**Found by** a model, testing [the fix for redis-py](a-stop-repeats-asyncio-writes.md).

**It showed as** 29 of 30 users debited twice, with no error. v0.7.0 has it too.

**Cause.** One pipeline took the pool's closed connection, while the rest opened new ones and wrote. The first then failed, and the library closed the others.

**Fix.** The cluster port answers redis-py's greeting after 0.1 s, so the closed connection fails before the new ones have sent anything.

**Cost.** Each new connection of redis-py's cluster clients takes 0.1 s, in place of 0.02. This rests on timing: a client whose event loop needs longer to notice the closed connection can still repeat writes.

**Tests.** `TestANewConnectionOfRedisPyLetsItsClosedOnesFailFirst` and `clients/restart_repeats_an_idle_asyncio_clients_writes.py`.
