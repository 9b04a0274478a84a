# Fields that expire

Carts and held stock wanted `HEXPIRE`, and an import had to leave out any hash that used it. A hash without deadlines had to cost what it did. The options were argued, and only the chosen one was built.

| Where deadlines go | For | Against |
|---|---|---|
| Beside each value, with an entry for each in the index of expiring keys | No limit on their number | Every reader of a page changes. `HLEN` must count overdue fields. `RENAME` and `DEL` stop being constant. |
| A sorted set within the hash | Logarithmic changes | A cart of 25 lines would leave its record, and so the plain reads. A million fields could come due at once, which no one write can delete. |
| **In the record, with the soonest first** | Renames, copies, backups and restores carry them with no code. One comparison shows that nothing is overdue. | A write takes time in their number, so they are limited to 10,000. |

The limit also lets the home delete all overdue fields before any command runs, as it does a key. So no command has to skip them, and a region that meets one asks the home. That deletion is redone after an abort, and no limit on a program cuts it short, since half of it would leave the record and its buckets at odds.

The hash has one entry in the index, at its next deadline. A second index would have doubled the scans of an idle sweep. The price is that `INFO` counts the hash as expiring, which an import from Homestead allows for.

## Many deadlines in one hash

Timing the feature beside Valkey showed what "takes time in their number" meant. With 10,000 deadlines the record had 190 kB. Every command on it was too large for a brief run, went through all of them, and had twelve replicas copy the record to patch it. That was so even for a field without one.

The deadlines of over 128 fields are now divided by their names' hashes among pages of about that many, and the record has each page's soonest. That keeps all that the choice above was made for: the pages go wherever the record's id does, and one comparison still shows that nothing is overdue. A sorted tree would have needed a second index by name. `COPY` now sets the deadlines anew, and `HRANDFIELD` scans such a hash, since a drawn page would pass for a bucket.

These are single runs of 0.7 s on one key, with 128 requests in flight and twelve nodes 1 ms apart. The CPU is that of all twelve. That many requests allow about 25,000 writes a second, and Valkey did 240,000 to 420,000 of each, at 3 to 6 µs.

| Deadlines | Command | A second, before | After | µs of CPU, before | After |
|--:|---|--:|--:|--:|--:|
| None, in 10,000 fields | `HSET` | 20,300 | 20,500 | 94 | 82 |
| 10 | `HEXPIRE` | 20,700 | 21,400 | 76 | 77 |
| 1,000 | `HEXPIRE` | 5,900 | 17,700 | 489 | 113 |
| 10,000 | `HEXPIRE` | 555 | 16,800 | 9,425 | 138 |
| 10,000 | `HINCRBY` | 1,125 | 19,900 | 6,798 | 85 |
| 10,000 | `HSETEX` for 100 ms | 451 | 13,700 | 10,880 | 171 |
| 10,000 | `HTTL` | 2,160 | 166,000 | 1,016 | 12 |

A gateway and the cluster port were within 5% of a node for `HEXPIRE`. By itself, letting `HTTL` and its kin be plain reads took a hash of ten fields from 150,000 a second to 506,000. Their flag for format 8 had kept them out by accident.

## Imports

An import knows its own copy by a digest. A copy that had lost a field to expiry would pass for another client's, so the digest leaves such fields out, and the import cannot see a change to only those. For a like reason the hash is written by one `RESTORE`: between two pieces an expiry would fail the guard. That bounds it at 4 MiB.

## Wrong guesses

Valkey 9.1 answers a wrong count of fields with `syntax error` in the four reads, and with a longer message in the writes. Its `HSETEX` with a time in the past replies 1 even if there was nothing to delete. The differential test found both.
