# With ioredis's `keyPrefix`, a guard tested another key than the write changed

**Found by** a model, testing clients. `HS.REQUIRE order MISSING` and `SET order` in one transaction overwrote the order.

**Cause.** ioredis puts the prefix only on the keys of commands in its own table. It sent `HS.REQUIRE order:{u42}` and `SET app:order:{u42}`, whose shared tag hid that from `CROSSSLOT`. On Valkey it leaves the prefix off `DELIFEQ` in the same way.

**Fix.** ioredis's `EXEC` is refused if a guard's key is another command's but for a prefix, and all the other commands have that prefix.

**Cost.** A transaction that means just that, such as a guard on `order:{u}` with writes to `last-order:{u}` alone, has to use `HS.DO`.

**Left.** A guard on a key that the transaction does not otherwise name. A program with no prefix that guards `order:{u}` and sets `app:gift:{u}` sends the same bytes, and that is what guards are for. Refusing all of ioredis's guards in `MULTI` would break every such program, and move it to `HS.DO`, where no key gets the prefix.

**Tests.** `TestAGuardThatIoredisLeftWithoutItsPrefixIsRefused`, and with the library `TestAGuardTestsTheKeyThatIoredisPrefixes`, whose second half is expected to fail.

**A way around.** `FCALL hs.require 1 key ...` is the same guard, and ioredis does prefix its key. The same test shows it.
