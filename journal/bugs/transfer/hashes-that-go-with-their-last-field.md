# An import never finished while hashes went with their last field

A Valkey held 2,000 carts, of which some had only fields that expire. Nothing wrote to it. Each import ended with `the source counts 1,948 keys, of which 0 expire, but the import found 1992`.

Valkey and Redis count a key as expiring only by its own deadline. So such a hash is a lasting key when the walk meets it, and may be gone when the source is asked for its count. The import demanded that the lasting keys be exactly as many.

The comparison now notes when each such hash ends. Just before the source's count and just after it, it reads those that are due again, and forgets the ones that have gone. The count must lie between the two results, and is taken up to ten times until they are equal.

Allowing for every hash that came due during the walk would have been simpler. But each would then have covered for one key that the source's scan hides.

`TestAnImportsVerdictIsTrue` has both cases: "hashes keep going with their last field", and "the source's scan hides a key while hashes go".
