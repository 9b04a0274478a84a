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

**The lane's lease,** until [writes needed it](#writes-at-once-a-second-time). It would be safe, and gain nothing: strong reads wait for the new tenure's opening, which takes the same round trip, and every region's proofs outlast that.

**The tenure.** A new leader opens its own. The floor is the election: the successor's sync, a vote and a commit.

A first idea for routers was to treat the old leader's writes as stragglers at once. But a straggler that is sent back is refused, and a handover sends many back.

## Writes, before the opening is final

These were [taken out again](../bugs/replication/cut-off-home-took-writes.md) after v0.7.0.

A write that came in the first round trip after a handover still took two. Its router waited for the old leader's last answers, and the new leader for its opening entry to be final. Both waits had to go.

| Option | Verdict |
|---|---|
| The old leader lets its writes end before it hands over | The same round trip, spent earlier. |
| The new leader rebuilds the unconfirmed writes' effects from its log | It would need each patch's old value, and what the sequencer notes beside the effects. Not built. |
| **It orders writes to the slots that those entries leave alone** | An entry already names its slots. |

The router now lets a write overtake as a read does, alone in its stream. One without a `ONCE` id is never taken back, and ends as unknown at its deadline. The leader orders it as soon as the opening is committed, under these rules:

1. The entries before the opening are all in memory, continue the last applied tenure in the same epoch, and change no feed.
2. It is the region's own lane, and a write from its own cell. So nothing is handed off, and no other region's request can meet that tenure early.
3. The session has not seen the opening elsewhere. The cell would take it for lost history.
4. The sweep, the relay and the arrival of partitions wait as before.
5. If any other entry is applied in the opening's place, the writes are taken back. That need not be an opening: a takeover may adopt entries that the predecessor shipped early and never committed. Positions alone would then confirm writes that never ran.

In the simulation above, the longest write of a user with none under way now takes 77 ms. A user who writes every 4 ms still waits up to 133, and so does a write that returns data or comes from another region.

These rules have no model, and the usual seeds try them little, as their few users nearly always have a write under way. `TestEarlyWritesUnderFaults` has more users, and strikes each handover with a fault. Its 600 seeds had 4,103 early openings, of which 645 were replaced, and no wrong answer. Removing one rule at a time shows what it can see:

| Without the rule that | Seeds that fail |
|---|---|
| Written slots wait | 30 of 30 |
| A stream with a call at the old leader waits | 25 of 30 |
| Only a `ONCE` write is taken back by its router | 20 of 30 |
| The opening must have the same term, and not only the same position | 1 of 40 |
| A plain entry in the opening's place takes the writes back; only writes go early | None. Tests in `forward` cover both. |
| A session that has seen the opening waits; the old channel must be empty; a write with strays does not overtake; an overtaker's strays are weighed | None. These rest on reading. |

## Writes at once, a second time

A node's return showed writes at 175 ms at p99, and 48 machines make hundreds of handovers in ten minutes. The floor is one election and one commit, about 5 ms, on top of the trip.

| Option | Verdict |
|---|---|
| The successor continues the tenure, with no opening | Other regions' writes would be quick too. But the channels' sequence numbers, the parked calls, the removals and the headers given up would all have to move with it. Not built. |
| Early writes to the slots that are left alone, as before | At the full load a lane has about 0.3 writes under way for each slot, so a quarter of all writes would still wait. |
| **Early writes to the partitions that are left alone** | The old leader already lists those, and sends the list. |

The model `inheriting` fails without any one of these rules, and with all of them holds in 2.4 million states:

1. The successor's log ends at the very last entry that its predecessor appended. So only an opening can take the place of its own, and the earlier rule for plain entries is gone.
2. The predecessor had applied its own opening. Its list then covers all that is unapplied.
3. A write waits until the last entry that changes its partition is applied.
4. It needs the lane's lease, which is passed on like a proof. That is what the first attempt lacked.
5. It is taken back unless the same opening is applied, by term as well as position.

Three more come from reading the code. A write also waits for an entry that raises its slot's floor. Nothing is early if an unapplied entry changes the feeds or takes a step of a split. And a session that has seen the opening waits for it.

The router no longer lets single calls overtake. It turns to the new leader at once, and keeps the old *leg* until that has ended each stream's calls. So a pipeline's writes for one user leave together, which they did not before, and four rules for overtakers went. A call that a former leader returns late is now sent again, where it was refused.

| Longest wait in the simulation, ten seeds, ms | Before | After |
|---|--:|--:|
| A user with no write under way | 133 | 76 |
| A user who writes every 4 ms | 133 | 130 |

Both changes are needed for any gain, as each wait alone is a round trip. `TestHandoversUnderFaults` passed in 150 seeds. In one run of `shop-node-kill.json` at 240,000, on sixteen cores, no second in which leads could go back had a write p99 over 78 ms. It was 143 and 124 before.

Two wrong answers followed within the hour, neither seen by the scripts or the short set of seeds. The router no longer released the calls that a fence held as it turned, so a later one could pass them. And streams that go on at once exposed a successor that had put off applying what its predecessor confirmed. Both are fixed, with tests.

Writes from other regions still wait for the opening, as do strong reads and moves.

## A region that was ready late

A region that had been paused took 17 s to get its lanes back, where the manual says 3 to 9. Each cell first returned its lead to the usual node, which then began to count its steadiness from nothing. That count is now passed on too.
