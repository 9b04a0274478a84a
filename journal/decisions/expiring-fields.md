# Fields that expire

Carts and held stock wanted `HEXPIRE`, and an import had to leave out any hash that used it. A hash without deadlines had to cost what it did. The options were argued, and only the chosen one was built.

| Where deadlines go | For | Against |
|---|---|---|
| Beside each value, with an entry for each in the index of expiring keys | No limit on their number | Every reader of a page changes. `HLEN` must count overdue fields. `RENAME` and `DEL` stop being constant. |
| A sorted set within the hash | Logarithmic changes | A cart of 25 lines would leave its record, and so the plain reads. A million fields could come due at once, which no one write can delete. |
| **In the record, with the soonest first** | Renames, copies, backups and restores carry them with no code. One comparison shows that nothing is overdue. | A write takes time in their number, so they are limited to 10,000. |

The limit also lets the home delete all overdue fields before any command runs, as it does a key. So no command has to skip them, and a region that meets one asks the home. That deletion is redone after an abort, and no limit on a program cuts it short, since half of it would leave the record and its buckets at odds.

The hash has one entry in the index, at its next deadline. A second index would have doubled the scans of an idle sweep. The price is that `INFO` counts the hash as expiring, which an import from Homestead allows for.

## Imports

An import knows its own copy by a digest. A copy that had lost a field to expiry would pass for another client's, so the digest leaves such fields out, and the import cannot see a change to only those. For a like reason the hash is written by one `RESTORE`: between two pieces an expiry would fail the guard. That bounds it at 4 MiB.

## Wrong guesses

Valkey 9.1 answers a wrong count of fields with `syntax error` in the four reads, and with a longer message in the writes. Its `HSETEX` with a time in the past replies 1 even if there was nothing to delete. The differential test found both.
