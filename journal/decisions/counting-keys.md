# Counting keys

## The problem

`INFO keyspace` was empty. In Valkey that means a database without keys, so RedisShake's scan reader found no database to scan, copied nothing, and said "all done". `DBSIZE` was refused. A count has to be right, cost a write next to nothing, work on a shard of 20 GB that is written to 300 times a second, and cover data that earlier releases stored.

## Options

| Option | Why not, or why |
|---|---|
| Always print a `db0` line | It would have satisfied RedisShake, with a number that is false. |
| Count on every request | A shard of 20 GB has some 33 million keys. That is some ten seconds, against a request's 1.8: five million keys in six shards took 0.3 s on two nodes, and the next count 4 ms. |
| Remember a count for each slot, and recount the slots that were written | At 300 writes a second, all 16 slots of a shard are always written. It is exact only for a small or idle cluster. |
| Estimate from a sample of hashes | `DBSIZE` is a bare integer, with no place to say that it is an estimate. |
| Work the change out in each replica | A put does not say whether its key existed. Finding out is a lookup for each write, and replicas never read in order to write. |
| A stored counter for each lane and slot | One more effect in every write that creates a key, and old data would still need counting once, by a write that races with the others. |
| **The home adds the change to the entry, and a leader counts a snapshot once** | Chosen. |

The home has looked every key up anyway, so it knows whether a command creates or removes one. An entry carries the sum in two bytes. A replica adds it to a number in memory.

The number is never stored. A stored one would carry any mistake for ever, and through copies to other replicas. Whatever changes a bank without saying by how much (a copy, a merge, an entry of format 5) goes through plain `Apply`, which forgets the number. So a new way to bring in data costs a recount, and cannot make the count wrong. The simulation compares each replica's number with a recount whenever it audits that replica.

## Plain INFO

ioredis sends `INFO` on every connection, and waits for it. If that asked every shard, one shard's election would hold up all new connections, and a storm of them after a node's death would start the new leaders on ten seconds of reading each. So an `INFO` that does not name the section shares one round a second, waits 100 ms for it, and starts no count of over 200,000 keys. It then prints `keys=-1`. Leaving the line out would be the original bug again.
