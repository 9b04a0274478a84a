# Giving no client a cause to resend

## Problem

go-redis, redis-py and redis-rb send a whole pipeline again if its replies are late or its connection ends. The writes that had run then run twice, with no error. v0.6.0 guarded against that by library: a cutoff at go-redis's default timeout, a spool file for redis-py, and a stop that guessed a pipeline's end from rates and packet sizes. That was about 870 lines, and each guard had a gap:

| It ran twice when | Because |
|---|---|
| go-redis had a `ReadTimeout` of 2 or 3 s | The cutoff assumed 5 s |
| A client stalled for 30 s amid a request, or read no replies for as long | The patrol closed it |
| A disk was slow, but not slow enough to be given up | The spool held redis-py's asyncio client up |
| A sender halted during a drain or a stop | The halt passed for the pipeline's end |

A gateway on a read-only root also refused most of a large batch, as it could not write its spool.

## Two rules

**Answer within 1.8 s of arrival** (`deadline.go`). Input is read into memory as fast as it comes, which dates it. A request has a second to start, and its call gets what is left of 1.7 s. Neither a `SCAN`, an expensive read, a full window nor a second round restarts that time. When memory runs out, the oldest requests are refused until the backlog is empty, so the sender is never held up.

**Close no connection that has written** (`patrol.go`, `parting.go`). A large request that stalls is skipped, to free its memory. A client that takes no replies is refused what has no room. A drain closes nothing. A stop is one pure function from a connection's situation to one of five stages.

What still goes by a name is in `traits.go`, and no name means no trait.

## Options

| Question | Turned down | Chosen |
|---|---|---|
| Who may be slowed? | Only clients that say so. That refuses most of a `redis-cli --pipe`, which cannot say anything, and large batches of libraries that do no harm by waiting. | Those too, by the table. A connection that has said nothing at all counts as a tool. |
| Can a pipe be told from go-redis 8, which says nothing either? | By whether it reads as it sends: five-byte replies take seconds to fill a receive window, and a proxy hides that. By lower-case command names, or writes of 4,096 bytes: guesses. | It cannot. go-redis 8 stays a trap, which Valkey has for a pipeline that takes it as long. |
| What happens to input that does not fit? | Counting it unread, as the census did. That took a second parser, which had to follow `MULTI` and gave up at inline requests. | The one parser refuses from the front. A batch can then succeed at both ends and fail in the middle. |
| Where do millions of refusals wait, for a client that reads only once it has sent everything? | Counting runs of equal replies, which transactions break up. | Waiting buffers with refusals are compressed with S2. |
| How much may one backlog hold? | A fixed share, which is either too little for one loader or too much for forty. | Twice what is left of the budget, as switches share their buffers. |
| How does a stop end a busy writer? | Refusing writes for 10 s, and then closing. That tolerates longer halts, but gives every direct client errors at every restart. | Withholding the last two bytes until 1.5 s of silence. They leave one at a time, as redis-rb gives each read a second. |
| And one that never falls silent? | Refusing it after 2 s and closing it after 4, unless it looked like a batch. Every look had a counterexample. | Serving it for 100 s, and saying why. |

## Costs

- A go-redis pipeline is refused past a second of waiting, where it had three.
- A redis-py batch that outgrows memory is partly refused, where the disk used to take 8 GiB. `client_name="patient"` loads it whole.
- At a SIGTERM, one reply on each writing connection of go-redis or redis-py takes 1.5 s, where two took 0.3 s each.
- An unknown library that shares one connection and never pauses makes a stop last two minutes, unless it is moved away first.
- A writer that never reads keeps up to its share of the buffers, [until others need them](../bugs/load/stalled-writers-keep-the-buffers.md). The node logs it.

## What is left

A halt of over 1.5 s, exactly between two requests and during a SIGTERM, still splits a pipeline: the node sees the same as from a client that is done. Valkey's SIGTERM splits it at any halt. The [slow link](../bugs/clients/buffered-batch-outlasts-the-cutoff.md) remains too. Both are among the manual's traps, with the Valkey control for each.

go-redis 8 is a trap too. Write its pipeline to a file, and give that to `timeout 3 redis-cli --pipe` on an input that stays open, twice. The node gets the same bytes as from go-redis, the same close after 3 s, and the same bytes again. Each pipe must load all that it can, so no rule can spare the one and serve the other. The pipe's closing `ECHO` would show it, but comes only at the end of its input. Answering `UNKNOWN` to a batch that starts as an abandoned one did was not built: it fails behind a load balancer, and refuses an operator's second try.

Shedding live traffic still tells it from a batch by where its packets end (package `inbound`). A wrong guess there costs refusals or delay, and never repeats a write.

## Measured

Six nodes in two regions, sharing three cores with their client. One run each, of `INCR`s on 20,000 users.

| Pipeline | v0.6.0 | Now |
|---|---|---|
| go-redis, 1,000 to 100,000 requests | Whole, in 21 to 946 ms | Whole, in 19 to 845 ms |
| go-redis, 200,000 | Whole, in 1.6 s | 40,654 refused, in 1.1 s |
| redis-py with a timeout of 2 s, 400,000 | Whole, in 4.1 s | Whole, in 4.1 s |
| `redis-cli --pipe`, 1,000,000 | Whole, in 8.1 s | Whole, in 8.0 s |

Of 150 redis-py loaders that each sent 3 MB to one node at once, 67% of the requests were refused. With the spool, 23% had been.

## Mistakes on the way

- A request that ran out of time waiting for a window did not make its connection shed load. A flood's writers then kept their places in the line, and `TestRefusalsRepeatAndReorderNothing` had not ended after 110 rounds, where it needs under 50.
- A wait read ahead only once it had been woken. But a socket announces its input once, so one that had already filled held its sender up for the whole wait. A test hung now and then, and `TestAWaitLeavesNothingInASocketThatHadFilledBeforeIt` now shows it every time.
- The system closed connections too: Go's default keep-alive gives up after 150 s. It now takes ten minutes, as on Valkey.

## An independent check

A separate checker ran some 900,000 requests with batches and pipes, while regions were paused or cut off and pairs of nodes killed. In one run each, v0.6.0 answered two requests late, after up to 2.32 s. The slowest now took 1.74 s.
