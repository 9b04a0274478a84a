# Two of the manual's recipes lost data, and it overstated DBSIZE

A model found these by following the manual as an adopter would.

| Mistake | Cause | Fix |
|---|---|---|
| The stock script's `SET order paid` replaced the order's hash, with its items and total. | It was written when orders were strings, and no test ran it. | It uses `HSET`, and the page shows the whole checkout around it. |
| Paging skipped 2 of 25 orders. | Orders were scored by time, and a page ended between two of the same moment. The page only warned that scores must differ. | An order's number is its score, so no two can be equal. |

The page also had a worker return unused reservations, without saying how. One that looks for the order and then returns the stock can race a late checkout, and sell an item twice. The recipe now takes the order's key and sends the stock back in one transaction.

`TestAnOrdinaryDay` reads every request from the page, runs it, and fails if one is left over. It fails with either old mistake put back.

## DBSIZE

It counted expired keys for 4 s, where the manual said "exactly". Valkey 9.1 counts them too: with its background expiry off, `DBSIZE` gave 1 for a key that had expired a second before, and 0 once that had been read.

An exact count was turned down without a trial. A count now [costs a shard one addition](../../decisions/counting-keys.md). To leave overdue keys out, each request would read the index of deadlines in all 16,384 slots, and all of its overdue entries, which can be millions. It would also have to ask each key's home, which may have renewed it. So the manual now says what happens, and `TestKeysAreCounted` checks that such keys leave the count without being read.
