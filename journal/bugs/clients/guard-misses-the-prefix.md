# With ioredis's `keyPrefix`, a guard tested another key than the write changed

**Found by** a model, testing clients. `HS.REQUIRE order MISSING` and `SET order` in one transaction overwrote the order.

**Cause.** ioredis puts the prefix only on the keys of commands in its own table. It sent `HS.REQUIRE order:{u42}` and `SET app:order:{u42}`, whose shared tag hid that from `CROSSSLOT`. On Valkey it leaves the prefix off `DELIFEQ` in the same way.

**Fix.** ioredis's `EXEC` is refused if a guard's key is another command's but for a prefix, and all the other commands have that prefix.

**Cost.** A transaction that means just that, such as a guard on `order:{u}` with writes to `last-order:{u}` alone, has to use `HS.DO`.

**Left.** A guard on a key that the transaction does not otherwise name. A program with no prefix that guards `order:{u}` and sets `app:gift:{u}` sends the same bytes, and that is what guards are for. Refusing all of ioredis's guards in `MULTI` would break every such program, and move it to `HS.DO`, where no key gets the prefix.

**Tests.** `TestAGuardThatIoredisLeftWithoutItsPrefixIsRefused`, and with the library `TestAGuardTestsTheKeyThatIoredisPrefixes`, whose second half is expected to fail.

**A way around.** `FCALL hs.require 1 key ...` is the same guard, and ioredis does prefix its key. The same test shows it.

## The keys after `RUN`

A model that went through the manual's warnings found one more case that the server can see. With a prefix, the manual's own `fcall("hs.do", 1, key, ...)` names `app:balance:{u42}`, and then credits `balance:{u42}`. That is now refused by the same rule: the first key is a command's but for a prefix, which no key after `RUN` has. A program that means this can name any of its real keys first. The test is `TestKeysAfterRunThatIoredisLeftWithoutTheirPrefixAreRefused`.

At first that also refused programs with no prefix, as a model found by testing it with `clients/ioredis_without_a_prefix_is_refused.py`. It now leaves out an `HS.DO` that comes by its own name, which ioredis never prefixes, and the keys of `HS.SCAN` and `HS.ERASE`, which only name a partition.

## A guess from the data failed

Each connection kept the start that all its prefixed keys had shared. If the key of a guard, a send or `DELIFEQ` was missing, and existed under a part of that start, the request was refused. That stopped the wrong guard, send and `DELIFEQ` of the tests, though not a send to a new key. But a model then showed that a program with no prefix is refused too, as its `lock:` passes for one. So it was taken out. `clients/lock_passes_for_a_key_prefix.py` is that program.

## Why no server can cure the rest

ioredis adds the prefix as it builds each command, by a table that is compiled into it. It never sends the prefix by itself, and asks no server where a command's keys are. Take a program with the prefix `app:` that sets `lock` and sends `DELIFEQ lock`. Take another with no prefix that sets `app:lock` and sends `DELIFEQ lock`. They send the same bytes, and want different keys deleted. The same holds for a guard on a key that is not otherwise named, and for `HS.DO` sent by its own name. A server can only refuse both, which breaks the program that is right.

## The cure: refuse both

That last paragraph holds, and we now pay its price, since a guard on the wrong key or a send to one is silent: `clients/ioredis_prefix_misses_a_send.py` lost 300 to a key without the prefix. It replaces the guesses above, and their tests.

- From ioredis, `HS.DO`, `HS.REQUIRE` and `HS.SEND` are taken only through `FCALL`, whose key it prefixes, on both ports. The error gives the form.
- `FCALL hs.send 1 key command arg...` is new. The key goes behind the command's name, and must be its only one.
- The key of `hs.do` must equal a key after `RUN`. So a program that has a prefix and leaves it off there is refused, whatever its keys are called.

**Costs.** ioredis programs without a prefix must change those calls too. So must one that names no library and opens with `info` as iovalkey does. In cluster mode, ioredis itself rejects a `MULTI` whose send names another node's key, so sends go in `hs.do`.

**Left.** A program that adds the prefix to some keys after `RUN` and not to others. `DELIFEQ`, as on Valkey, and the commands whose key only names a partition.

**Tests.** `TestIoredisMustSendGuardsAndSendsAsFunctions`, `TestASendAsAFunctionNamesItsOnlyKey`, `TestIoredisMustNameAKeyAfterRun`, and with the library `TestAGuardTestsTheKeyThatIoredisPrefixes`.
