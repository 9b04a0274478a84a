# A change of slot map rested on timers

## Problem

The [cluster port](../../decisions/cluster-port.md) kept a `WATCH` safe by letting maps lag the lead by 0.7 s, and kept unawaited writes in order by holding them for 500 ms at the new node. `clients/ioredis_timer_turns_back.py --slow` outlasted the first. Reading and a wider script found more:

- A `WATCH` was taken at any node while its shard had no leader or was turning, though a new map would send its `EXEC` elsewhere.
- The 500 ms wait ended a minute after the move. A stream of writes is never redirected, so it may be turned much later.
- A transaction without a `WATCH` was redirected whatever followed it. ioredis swapped it with the next write 14 times in one run.
- A `WATCH` on one slot let requests for another pass one that had been redirected.
- Under load, 47 of 48 tasks of redis-py's asyncio client repeated a write, in one run. The likely cause is that connections took over 20 ms between their two `SETINFO`s, and so were redirected.

## Rules

| Rule | Test |
|---|---|
| A shard's primary is a fact in the gossip, which only the primary changes, unless it is down. It keeps each watched slot until the transaction ends. | `TestAWatchedSlotStaysWhereItIsHoweverLeadsMove` |
| A `WATCH` is taken only where maps name its slot, under the lock that a handover takes. | `TestAWatchIsTakenOnlyWhereMapsSendItsExec` |
| The new primary asks the old to answer once the input that it has got, and the calls that came of that, have ended. Only then does a connection's first request run. | `TestANewPrimaryLetsEarlierRequestsPass`, `TestADrainWaitsForWhatIsPassedOn` |
| A transaction without a `WATCH` is redirected at its `EXEC`, as one request. | `TestATransactionIsNotRedirectedPastARequestBehindIt` |
| A connection that has not awaited a request has only reads redirected. | `TestAClientThatDoesNotAwaitItsWritesHasOnlyReadsRedirected` |
| One asyncio connection spares all of redis-py's from its host. | `TestRedisPyWithAsyncioIsNeverRedirected` |

## Turned down

- **Keeping the whole shard for a `WATCH`.** Programs forget to end one, and ioredis sends `UNWATCH` to any master. That would need a time limit again. A forgotten slot costs only a hop.
- **Redirecting all that follows a redirected write.** That was the rule. The client sends the followers again only as their `MOVED` arrives, and newer writes go straight to the new node meanwhile. With `--sudden`, node-redis had 8 writes out of order in 70 redirects. Valkey had none, so this was not the library's doing alone.
- **Having the new node put resent requests back in order.** It would have to recognize them, and equal commands look alike.

## Results

`clients/moving_leads_disturb_cluster_clients.py`, one run each. Valkey 9.1 had ten planned failovers, and Homestead at least six moves.

| | Before | Now | Valkey Cluster |
|---|---|---|---|
| `--slow`: Node.js writes out of order | 14 of 323,000 | 0 of 387,000 | 477 of 1,323,000 |
| `--slow`: ioredis transactions unguarded | 0 of 28 | 0 of 28 | 5 of 30 |
| `--sudden` | Not run | 0 of 417,000, with no redirect | 0 |
| `--sudden --reads` | Not run | 11 in 15 redirects | 0 |

After a new node took leads, five libraries' rounds of 1,000 requests had 42, 33 and then 3 hops, 2 s later.

## Left

The first four have since been [taken up](../../decisions/redirects-keep-their-place.md).

- A node that is taken for down cannot say what it keeps. Waiting for it would stall its shards' clients at every crash.
- ioredis 6.2 reorders a steady run of writes when its node stops, and did before these rules. Such a run is never redirected, so its connection closes. New requests then go at once to the one master, and unanswered ones 100 ms later. Having a stopping node redirect every request of ioredis's left 1 client of 4 with a wrong order, in place of all 4. It was not kept, as a pipeline that is only partly redirected would give `MOVED` to the application.
- A node that stops closes its port first, and keeps a watched slot until that connection ends. In `clients/open_watch_strands_its_slot.py`, maps named the closed port for 10.0 s, against 0.1 s without the `WATCH` and 0.6 s after a kill. Letting the slot go with the port would let the transaction run unguarded.
- No redirect of a request can be exact, as the client may send more while `MOVED` is on its way.
- By reading, a few bounds remain. A node that hears of a handover over 0.2 s late can turn a client back. The old node drains for at most 5 s, and not behind a blocking read or a wait of its own for another node. Only the last primary is asked. ioredis gets 500 ms after `MOVED` to fetch its map.
