# A client that was reading its replies was cut off, and the jobs that it had popped were gone

**Found by** models, testing limits and stock clients on real processes. None of these needed a fault.

| It showed as | Cause | Fix |
|---|---|---|
| A pipeline popped 1,557 jobs of 250 kB, and 354 arrived | At twice the budget, whichever connection next had replies to send was aborted, reading or not | Nothing is aborted for want of memory. At twice the budget, writes that return data are refused before they run. |
| The same, and 990 of 1,500 pipelined `GET`s of 1 MB were refused | A call in progress counted by its request alone, so a whole pipeline was let in | It also counts by the connection's recent replies. Until one has come, only 32 calls that return data start. |
| Eight clients that send before they read were all reset, and three wide `DEL`s crawled | With the budget spent nobody was read, so nobody finished and freed any | The first in line goes on up to its own share, and stays the first until it fits |
| A request sent whole was "not completed within 30s" | Time in which the node did not read counted | It no longer does |
| A slowed batch was closed as deaf, and redis-py sent it again | Its sender could not read while stuck in sending | Time does not count while the connection waits for calls, for a window, or in a line that moves |

Recent replies alone, the first idea, do nothing here: the whole pipeline is in before the first reply. Closing only connections that seem deaf was rejected too, as a client that is still sending its pipeline looks the same.

**Cost.** A pipeline with more than 32 calls that return data takes one more round trip. Reads that a node answers at once are not calls. A node may hold 64 MiB more than its budget. Clients that never read can have writes that return data refused for the 30 s until they are closed.

**Left.** If small replies are followed by very large ones without a pause, one window's worth of calls starts on the wrong forecast. Their replies are kept, but reads among them may be refused, and so may writes at twice the budget.

**Tests.** `internal/redis/server/room_test.go` has one for each row.
