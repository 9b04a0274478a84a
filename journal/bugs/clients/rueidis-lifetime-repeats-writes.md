# rueidis with `ConnLifetime` runs writes twice (open)

**Found by** a model, testing clients behind a gateway. With 300 callers sending pipelines of 1,000 `INCR`s and no fault, 84 counters ended too high. With single writes and a region cut off for 3 s, 9 to 33 of 40 did. Both pass without `ConnLifetime`.

**Cause.** When a connection's lifetime ends, rueidis 1.0.80 sends a `PING` and waits one second. It then closes the connection and sends every unanswered command again, writes too, whatever `DisableRetry` says. Homestead may take 1.8 s to answer, and longer under load, as it counts on rueidis to wait.

**Why the node cannot prevent it.** This is by reading, and no fix was built.

- The greeting does not show the setting. The `PING` is the same as a keep-alive or an application's, and lies behind the requests that are waiting.
- A repeat comes on a new connection, perhaps to another node, and equals a new write.
- So only answering every request of every rueidis client within a second would help. That would refuse all their bulk loads, and turn slow writes into `UNKNOWN`. A reply that the network delays would still cause a repeat.

**Meanwhile.** Leave `ConnLifetime` unset, which is the default, or use `ONCE`.

**Tests.** `TestTheEndOfAConnectionsLifetimeRepeatsNoWrite` and `clients/rueidis_lifetime_repeats_writes.py` are expected to fail.
