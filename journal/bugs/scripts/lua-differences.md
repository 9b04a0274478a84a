# Lesser differences from Valkey's Lua

A model found these, testing scripts beside Valkey. The tests are in `internal/redis/script`.

| What differed | Fix | Test |
|---|---|---|
| `rawget(_G, 'redis')` was nil, as globals are read-only views. | It reads through those. | `TestRawgetSeesGlobalsAndLibraries` |
| `cjson.new` was missing, as a run has one set of settings. | A copy swaps its own in for each call. | `TestACopyOfCJSONHasItsOwnSettings` |
| After `math.randomseed`, `math.random` gave other numbers, so an imported program put its users into other groups. | It is C's `lrand48`, as there. A seed's numbers thus change with the upgrade from v0.7.0. The first attempt also cut unseeded numbers from 53 bits to 31, so that ids made from them could collide. | `TestASeedGivesValkeysNumbers`, `TestRandomNumbersHaveOver31BitsUntilAScriptSeedsThem` |
| Arithmetic on the string `inf` gave an error. | [Strings have metamethods](tonumber-of-inf.md). | `TestNumbersAreAsInC` |
| `string.format('%05s', 12)` padded with zeros, and so did `%05c`. Valkey pads text with spaces. | The flag is ignored. Such a text thus changes with the upgrade from v0.7.0. | `TestFormatPadsOnlyNumbersWithZeros` |

## The order of fields has no right answer

`cjson.encode` orders an object's fields otherwise than Valkey. That matters if a script builds an imported member's text again, for `ZREM`. The plan was to imitate Lua's hash table. But the servers that Homestead imports from disagree on `cjson.encode({id=1,name=2,price=3,qty=4,sku=5})`:

| Server | Order |
|---|---|
| Redis 6.2.6 and 8.8.0 | name, id, qty, sku, price |
| Valkey 9.1.0 | price, id, qty, name, sku |

So such a script breaks on a move from Redis to Valkey too, and no order suits both. Taking either would also break the texts that scripts have stored under v0.7.0. Homestead's own order is the same in every process, and `TestTheOrderOfFieldsIsPinned` now keeps a new interpreter from changing it. `TestFieldsAreInValkeysOrder` is expected to fail.
