# An open connection read older values after an order

**Found by** a model, testing data folders. It saw this once, and another wrote the script.

**How it showed.** A client kept its connection to a gateway while folders were declared lost. It had written a value, and then read the one before, with no error. A token got `BADTOKEN` in the same case.

**Cause.** A connection is a session only because local leaders never go back. It carried nothing that an order could refuse.

**Fix.** From format 7, every answer says which *branch* of its shard it is from, which is a hash of the date of the last such order. A connection keeps the first that it has had for each shard. A read from another gets `BADTOKEN`, and the connection starts afresh.

| Option | Verdict |
|---|---|
| Close the connection | Clients would send its pipelined writes again, even in regions that had lost nothing. And nobody would be told. |
| Refuse it for good | No pool drops a connection for an error reply. |
| Send the connection's date with each call, as a token does | It needs no format. But plain reads would take the slower path of sessions, and a gateway with a wrong clock would be refused for ever. |

A model that tested this found that the session began anew as soon as the error was made. But an `MGET` replies with only the first of its parts' errors, and a `BLPOP` that timed out took it for news of a job. The session now ends only once the error is a reply.

[The fix for waiters](../events/later-waiter-takes-an-earlier-job.md) then undid that for `BLPOP`, which the test showed in CI.

**Cost.** One to three bytes in each answer within a region, and two for each shard in a connection's memory. After such an order, each connection that had used those shards gets one error. A write is not refused, as it has run by the time its answer shows the branch. A pool's new connections have seen nothing, and are told nothing.

**Tests.** `TestAConnectionIsToldOnceThatDataWasGivenUp`, `TestAConnectionIsToldOfGivenUpDataWhateverHidesItsFirstError`, `TestAnswersShowThatAnOrderHasGivenUpData`, and in `folders/`: `open_connection_goes_backward.py` and `connection_is_not_told_of_an_order.py`.
