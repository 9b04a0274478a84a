# Streams and blocking reads

## The problem

Job queues need both. Polling an empty list cost a write each time, 65 ms and a trip between regions.

## A stream is one tree

A stream has entries, groups, consumers, and pending entries by group and by consumer. A structure for each would have needed its own code for renaming, copying, expiry, snapshots and cold loads. Lists already have a counted B+ tree, so a stream is one such tree whose rows are named by section. Counts are differences of ranks. Entries sort last, where a list's tail takes them without touching the tree.

The price is that a pending entry is two rows, each with its own path. On 100,000 entries `XACK` takes 18 µs to Valkey's 1.2, and `XAUTOCLAIM` of ten 276 µs to 42. Delivery inserts its rows as two runs, so `XREADGROUP` of 100 takes 109 µs to Valkey's 119. `XACK` has since been made to do the same, for feeds, and claiming could.

The differential test found two faults before they landed. `XREADGROUP` counted the streams in its reply beforehand, which is wrong if a key is named twice. `COPY` of a large stream left out its last ID and its length. Valkey's tests found a third: `~` must trim to a multiple of 100 entries ever added, and not by 100 from wherever the stream now starts.

## Who knows of a blocked client

None of the first three was built.

| Option | For | Against |
|---|---|---|
| The home keeps the waiters, and pops in the push's own entry | Valkey's order, and no second write | Waiters must follow moves, elections and takeovers. The home learns late that a client has gone, and pops for it. |
| The node polls | Nothing new in the core | 100 reads a second for each queue, to add only 10 ms |
| The node watches its own replica | No message | Gateways have none, and a follower may be 100 ms behind. |
| The node asks its region's leader, which holds the read until the slot is written | No state that must survive anything | A pop is a second write. |

The last was chosen. The read asks whether anything is there, and not whether anything has changed, so no wake-up can be missed. It is answered before its deadline in any case, and asked again. The router thus treats it as any call, and a change of leader hands it back.

Its answer is a count, and that many clients are woken, so one push does not send every worker to the home. The line then waits for their attempts before it reads again, or it would count the same elements twice. A job that arrives meanwhile waits for up to one write more.

The first attempt always goes to the home. A local look would have been cheaper, but a short timeout could then return null for an element that was confirmed before the command was sent. So a newcomer can overtake a client that is already blocked, and two of Valkey's tests of fairness fail.

## Figures

Twelve nodes on three busy cores used 0.28 cores when idle, 0.27 with 2,000 clients blocked on one key, and 0.32 with each on its own. From sending a push to receiving the pop took 127 ms at the home, which is two writes. From the furthest region, with the home pinned, it took 348 ms.

`TestBlockedClientsHearOfAnElementAtOnce` runs the held reads through the simulation's region faults and a move. It fails if applying an entry wakes nobody.

## BullMQ through a region's death

The first version of that test gave each job one attempt, and ended with 82 jobs completed and 3 failed. None was lost: those had run, and BullMQ had taken the refusal of its `moveToFinished` for the job's own error. The test and the manual now give jobs more attempts.
