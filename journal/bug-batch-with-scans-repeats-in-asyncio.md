# A batch with SCANs in it runs several times in redis-py's asyncio client

**Open.**

**Found by** a model, testing the [spool](bug-slowed-batch-repeats-in-asyncio.md) on real processes, with no fault. With `socket_timeout=5`, a batch of 48 MB with a `SCAN` after every 20th write paid one credit four times. It passes without the `SCAN`s, and on Valkey.

**Cause, from reading.** A `SCAN` awaits the calls before it in `conn.await`, which never reads ahead, and so spools nothing. The sender is held up, times out and sends everything again. The waits for a large read and for the budget's line use `await` too, but have not been shown to fail.

**No fix has been tried,** for lack of time. The likely one is to call `readAhead` in `awaitCalls` for redis-py. It needs care, as that also judges whether to shed load, and `await` is what slows a client that reads no replies.

**Test.** `clients/batch_with_scans_repeats_in_asyncio.py` is expected to fail.
