# A long read within its limit was refused every time

**Found by** models, testing requests and everyday use.

**How it showed.** A local read may take 5,000,000 steps, and one at its home 100,000. An `SMEMBERS` of 150,000 members failed in these ways. Another model found the last three, testing the fix of the others.

| It took | It got | Cause | Fix |
|---|---|---|---|
| Its region's cell to be down | `ERR`, which no client retries | The router sends a bypassing read as a strong one, and the home went by that kind. | The request says that it was `Promoted`, and the home answers `TRYAGAIN`. |
| A write ahead of it in the pipeline | `TRYAGAIN`, however often the pipeline was sent | Such a read always goes to the home, for its place in the order. | There it gets the steps of a local read. |
| An expired key | `TRYAGAIN` for up to 30 s | The home was meant to delete the key, so that the next attempt is local. But past a limit a program opens no key, so the deletion was undone and not made again. | `deleteOverdue` sets the refusal aside. |
| An expired key that comes after the long command | The same | The home ran out of steps before it met the key. | A read that runs out of steps there opens every key that it names. |
| A token that has overflowed | `ERR` | The front end sends such a read as a strong one too. The first fix had inferred that from the route, and missed it. | It is `Promoted` too. |
| A strong read ahead of it in the pipeline | `TRYAGAIN`, however often | The home went by whether the read was logged, which it is only behind a write. | Its sender says that it is `Queued`. |

Opening every key at first deleted every overdue one, in a single entry. A model's `EXISTS` of 200,000 expired keys then caused elections. An attempt now goes on only to 10,000 (`TestAReadPastItsLimitDeletesOnlySoManyKeys`, `requests/read_of_many_expired_keys_stalls_the_shard.py`).

**Turned down.** Holding the read until the write has ended, and then reading locally, fails once another write has followed it. Giving every read at the home the higher limit would let a lagging region's readers keep a partition's writes waiting.

**Cost.** A partition's later writes wait for such a pipelined read, for as long as it runs. Two bytes in each forwarded call.

**Tests.** `TestLocalReadThatIsTooLongForItsHomeMayBeSentAgain`, `TestLongReadBehindAWriteHasTheLimitOfALocalOne`, `TestOnlyReadsBehindACallForTheHomeAreQueued`, `TestAnOverdueKeyStaysDeletedPastALimit` and `TestOverflowedSessionReadsAtTheHome`, and the `long_read_*.py` scripts.
