# Plain reads

## Problem

Ten operations in eleven are reads. At 1,100,000 operations a second, parsing and running requests took 4.2 cores of 16.7, or 3.8 µs each, where a skeleton takes 0.5. The profile was flat. A read was parsed twice, once only to find its key for the look-ahead. Its partition was found four times and hashed five. It took its slot's lock seven times, zeroed a call of several hundred bytes, and read three clocks.

## The roofline

| Step | µs |
|---|--:|
| Parse, and find the slot | 0.04 |
| Misses to memory, overlapped at 30 ns: the slot's place, the slot, two entries of its index, its list of chunks, the table of recent reads, and about five lines of the record | 0.33 |
| Hash the name and the key, for the stored order and again with a secret seed | 0.07 |
| Run the command and copy out | 0.10 |
| **A read** | **0.54** |
| Submitting the eleventh operation, a write, spread over all | 0.25 |

## Options

| Option | Verdict |
|---|---|
| Special cases for `GET` and `HGETALL` in the server | A second implementation of each, and nothing for the rest |
| Keep the look-ahead as a hint, and pass its hashes on to the transaction | Saves the hashing, but not the locks, the call or the clocks |
| **Look a batch's records up for good, and run the ordinary handlers on them** | Chosen |

Records never change, so a command can run after its slot is unlocked. The proofs were already split into one before the data and one after, and a batch can share both.

The price is that a record is as old as its batch. An earlier request of the batch that goes the long way may write to the partition, or read something newer. So every call voids the batch's records of its slot, and every wait voids all, which also keeps a stalled connection from pinning memory. The simulation sends its reads without tokens this way, and a test on a real cluster mixes the paths in one pipeline.

A batch holds up to 32 slots at once, for the few microseconds of its four steps. It only ever tries a lock, so it cannot deadlock, and a slot that is in use sends its read the long way.

## Each change by itself

Two builds ran side by side on a busy host, with six nodes each, 250,000 users and 150,000 operations a second. Figures are µs an operation under `conn.runInput`, without sending. The same build differs from itself by up to 13%.

| Change | Before | After |
|---|--:|--:|
| One parse, one lookup, shared proofs | 3.92 | 1.81 |
| Also prefetch the slot's place, a stored header, a missing key's list, and the right key of an `HS.DO`; CRC four bytes at a time | 1.84 | 1.94 |
| All that, with the heap on huge pages, against v0.4.0, at 300,000 a second | 3.94 | 1.20 |

The second row is within the noise. Its profile no longer shows the stalls that it was aimed at, but the time had moved into the prefetches themselves: with small pages a prefetch waits for its page's address, and those waits hardly overlap.

Of the last 1.20 µs, the lookups are 0.54, the commands of plain reads 0.16, parsing 0.11, and the other 0.36 is writes and reads with tokens. Prefetching alone is 0.13.

## At 1,100,000, it is two thirds and not one

Twelve nodes and the generator on one 32-vCPU AMD EPYC virtual machine, with 500,000 users, for 15 s, alternately. A star marks a run before which `bench machine` found the processor uneven.

| Seconds of CPU under the connections' requests, without sending | | | |
|---|--:|--:|--:|
| v0.4.0 | 61.3\* | 53.2 | 58.6 |
| Now | 38.3 | 32.5\* | 40.2\* |

That is 2.0 to 2.4 µs an operation against 3.2 to 3.7, and **misses the aim of a third**, which the smaller cluster met. Another such run, on the busy host, gave 1.9. We do not know why the two differ so. The old path costs the same in both, and the new one is nearly twice as dear in every part, parsing too. The new figure also has the actors for shards, which came in between and may move connections between threads, and in the first machine prefetching took 0.41 µs against 0.13, as if its pages were not huge.

What is left is flat. Of that 1.9 µs:

| Part | µs | What could go |
|---|--:|---|
| Lookups | 0.86 | A quarter is the header, which most users lack. A bit for each partition in its slot's top line would not scale to 2,400 users a slot |
| Writes and `HS.DO` | 0.56 | A read with a token is still a call and a transaction. Its one command could run on a record too |
| Commands of plain reads | 0.24 | |
| Parsing, slots and hashes | 0.18 | The stored order's hash and the cache's are both computed for each key |

## Other commands

`compare -commands 200000` ran once on a swamped host, with Valkey beside it, so only large ratios count. Reads of small keys took 0.8 to 2.7 times Valkey's CPU, and of large ones 0.9 to 3.1 times. Writes took 2 to 7 times, in six copies against three, but for `ZINCRBY` on a large set, at 11: each level of two paths through its tree is patched in every copy. v0.4.0 refused `HRANDFIELD` on the large hash, which ended its run.

A loop that skips a page's entries without a callback gained nothing for `LINDEX` or `LRANGE` on a million members (2.9 and 4.9 µs, against 3.2 and 4.7), and was dropped.
