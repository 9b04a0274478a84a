# What stock clients do with our errors

## The problem

A refusal was `TRYAGAIN`, chosen because clients already retry it. They retry it as they would for a slot in migration, and that is unsafe when one request of a pipeline is refused and its neighbours are not. On a congested link, with no node down, go-redis ran 237 of 300 `INCR`s more than once.

We had checked which errors each client retries, and never what it resends.

## The options

1. **Keep the word, and tell users to turn retries off.** The defaults would stay wrong.
2. **Refuse the rest of a pipeline too.** Earlier requests have already run, and go-redis resends those as well. Nor can a server tell where a pipeline ends.
3. **A new word.** No client retries it, and every program that follows the manual stops recognising refusals.
4. **`TRYAGAIN:`.** Clients compare the first word, while a test for the prefix still matches.

We chose the last. `TestRefusalsRepeatAndReorderNothing` floods a narrow link while five clients, in both modes, append numbers to lists. One run with the old word:

| Client | Entries | Ran twice | Out of order | Unguarded |
|---|--:|--:|--:|--:|
| go-redis, standalone, the list that was not refused | 134 | 84 | | |
| go-redis, cluster, the same | 238 | 148 | | |
| ioredis, cluster, both lists | 49 | 3 | 2 | 6 |

With the colon there are none. The price is that applications now see refusals that their client used to hide.

## What the colon did not fix

We believed that no client retries `TRYAGAIN:`. Reading each one's source for every error that we send showed otherwise, and found two more ways to a resend.

- **rueidis matches the bare prefix**, and in cluster mode resends reads. `GET` and `DEL` in one pipeline then returned nil for a key that had a value. No spelling matches the manual's prefix and not rueidis's. Changing the code only when a later write is already queued would miss one that is still on its way, and changing it for all clients would break the manual for every read. So a connection that names itself `rueidis` gets `UNKNOWN` for a refused read. It is the only place where the server knows a client by name.
- **It resends a whole transaction, without its `WATCH`,** if a read is refused as it is queued. That refusal now comes from `EXEC`.
- **go-redis looks for `-READONLY You can't write…` anywhere in an error**, and `ABORTED` quotes a key. The word is put in lower case where errors are encoded, so that no new message can forget to.
- **A closed connection is an error too.** We closed one whose request was too large, or found no memory, after which go-redis resends the pipeline. Such a request is now skipped as it arrives.

## Keys that share a slot

Cluster clients batch keys by slot, and we demanded one tag. Among 500 untagged keys some seven pairs share a slot, so redis-py failed 10 of 10 deletes of that size.

Making the slot the partition would have kept such batches atomic, but would tie strangers to one home. Splitting every request would quietly take atomicity from applications that count on it. So writes that store are split only within a slot, where Valkey's cluster would have taken them, and reads and deletes anywhere. Nothing with a condition is split, since one part could not undo the others.

redis-py's `delete` and `mset_nonatomic`, and keyv's `hasMany`, `deleteMany` and `clear`, now work on 500 keys. keyv's `setMany` works in cluster mode only: otherwise it is one transaction across slots.
