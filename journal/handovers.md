# A handover that readers do not notice

## The problem

Three restarts in a row made 27 handovers, and six of 20 seconds had a read p99 of 100 to 300 ms (`test/faults/load/rolling_restart.py`). [Moving leads for load](leads-follow-load.md) is only worth doing if that is cheap.

The known cause was that a new leader has no proof of freshness, and waits for an echo from each lane's owner. It turned out to be one of four. The table has the longest waits in the simulation, over ten seeds, with 1 ms syncs and a partner 60 ms away. Each row adds to the last.

| Change | Read | Home write |
|---|--:|--:|
| Proofs and letters are passed on, and reads overtake the writes that are still at the old leader | 150 ms | 212 ms |
| Reads that the old leader sent back overtake too. The new one records at once what becomes final, and sends that to both followers. | 45 ms | 132 ms |
| The new leader tells the routers that had just asked who leads | 4.9 ms | 136 ms |

The writes of a region whose partner is handing over take at most 71 ms, as the old leader passes their batches on. On real processes, the worst second of that script now has a read p99 of 9 to 11 ms, in three runs.

## What makes a proof safe to pass on

A proof does two jobs. It bounds staleness. And as it dates from the leader's own start, it also covers all that earlier leaders have shown. An inherited one does not do the second by itself. The model `succeeding` fails without any one of these rules, and with all of them holds in 6.7 million states:

1. The proof counts only once the successor has applied all that its sender took to be final. The cell's log may not say so yet, and the sender goes on answering from it.
2. A leader that has yet to reach a floor passes on no proof for that lane.
3. A successor that agrees to a floor between its election and its first read drops the proof.
4. It takes a proof only before it campaigns.
5. It uses one only in the very next term.
6. Times are on the successor's clock, worked out from a reading in its last answer to a heartbeat. A restart or a suspension since that reading voids them.

One more rule came from reading the code, and is not in the model. A cell that hears but is not heard stays fresh, and stops its reads only as it finds itself isolated. A new leader starts that count afresh. So no proof outlasts the moment at which its sender would have stopped.

## What is not passed on

**The lane's lease.** It would be safe, and gain nothing: strong reads and writes wait for the new tenure's opening, which takes the same round trip, and every region's proofs outlast that.

**The tenure.** A write that arrives in the first round trip after a handover waits for the opening entry to be final, and then makes its own trip. To start sooner, the new leader would have to rebuild the unconfirmed writes' effects from its log. That is what still separates a write from the floor. For reads the floor is the election: the successor's sync, a vote and a commit.

A first idea for routers was to treat the old leader's writes as stragglers at once. But a straggler that is sent back is refused, and a handover sends many back.

## A region that was ready late

A region that had been paused took 17 s to get its lanes back, where the manual says 3 to 9. Each cell first returned its lead to the usual node, which then began to count its steadiness from nothing. That count is now passed on too.
