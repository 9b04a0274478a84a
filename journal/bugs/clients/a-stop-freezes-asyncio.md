# A clean stop can deadlock a program with redis-py's asyncio cluster client

**Open. Found by** a model, testing clients. One task sent `INCR`, and another `await client.pipeline(transaction=True).incr(k).expire(k, 60).execute()`. After their node's SIGTERM the whole event loop stood still, in 15 of 88 programs. On v0.7.0 it was 2 of 30, and with no stop 0 of 20.

**Cause.** In redis-py 7.4, queueing a command in a transaction blocks the event loop on a thread. If a refresh of the map is due, that thread waits for a lock which a task of the blocked loop holds. Any refresh can do it, but ours take 0.3 to 0.5 s. We delay greetings and maps so that the same client [repeats no writes](a-stop-repeats-asyncio-writes.md), which is the worse bug.

**What we tried.** A map without the delay [made it more frequent](a-stop-strands-redis-py.md) in another program, since a failed pipeline then begins a second refresh. A stop cannot avoid the first one.

**What helps.** `async with client.pipeline(transaction=True)` awaits the refresh first, and froze none of 72 programs. By reading, that does not cover a command that is queued after an `await` in the block, as with `WATCH`. We saw that hang once.

**Test.** `clients/stop_freezes_an_asyncio_program.py` is expected to fail.
