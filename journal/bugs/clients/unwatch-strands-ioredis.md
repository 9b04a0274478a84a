# One `unwatch()` made ioredis's later transactions fail for good

**Found by** a model, testing clients. After a checkout had ended in `UNWATCH`, every other user's `WATCH` at that node got `CROSSSLOT`. v0.7.0 has it too.

**Cause.** ioredis's cluster client sends `UNWATCH` to any master. The node with the `WATCH` kept it, and refused one in another partition. The caller then sent no `EXEC`, so nothing ended it.

**Fix.** For that client, a `WATCH` in another slot takes the old one's place. The old one may have been meant for the same transaction, so that gives null. It may have been another caller's, so the connection's next transaction in its partition is refused unless it has a `WATCH`. A plain transaction that meets such a `WATCH` gets `TRYAGAIN` in place of `CROSSSLOT`.

**Cost.** One needless conflict or refusal for each such `UNWATCH`.

**Turned down.** Dropping the old `WATCH` silently would unguard a program that watches two slots.

**Tests.** `TestAnUnwatchThatWentToAnotherNodeStrandsNobody`, and `clients/unwatch_strands_ioredis.py`, which now retries a conflict once.
