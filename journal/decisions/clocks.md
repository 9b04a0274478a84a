# Clocks that are wrong, or stop

## Problem

Version 0.2.0 read the wall clock once, at start. A node that started 2 hours fast deleted a fresh key in every region, and one that started 50 hours fast forgot a `ONCE` id and ran its write twice. Leases ran on the monotonic clock alone, so in the simulation a leader that was suspended for a minute woke and served minute-old reads.

## The date

| Option | Verdict |
|---|---|
| Read the wall clock every time | Picks up a correction, and every error too. |
| Replicate a time in each lane, and bound its steps | It must still start from somebody's clock, and cannot tell a long outage from a jump. |
| The median of a cell's members, on heartbeats | Two members that disagree have nobody to ask. Gateways have no cell. |
| The median of all that answer | Most are in other regions, which blurs the date by half a round trip: 15 to 90 ms. |
| **The median of the node's own clock and the two that it knows most exactly** | Chosen. These are neighbours, and another region stands in for one that is down. |

A clock's reading in a one-way message is only a lower bound, as the message may have waited for any time. So a node asks, and the answer bounds the other's clock between the times of question and answer. The questions travel in the frames of the directory's pings.

With two clocks that disagree, the first plan was to delete by the slower and count deadlines from the faster. If the faster is 20 years off, that makes keys immortal. So it holds only up to a second, and beyond that the calls that need the date wait. They seldom do: no write is confirmed with fewer than four nodes, so a third clock is within reach. Calls on keys without a deadline never wait.

Two wrong clocks among three neighbours outvote the right one, so [a jury](../bugs/replication/clocks-that-stop-or-agree.md) now checks the result.

### Erring late was an error too

The median is known only within the witnesses' round trips, and a key was overdue by the earlier bound. A ping's answer waits for the other node's turn, so on a busy host, with a single clock for all, keys were served up to 25 ms past their deadlines, and `WATCH` missed that they had expired. Version 0.2.0 had been exact.

| Option | Verdict |
|---|---|
| The middle of the bounds | Still off by the difference between the two ways, and now early as often as late. |
| The node's own clock, if any witness agrees | A witness in another region agrees with a clock that is 60 ms fast, although a neighbour can see the error. |
| **The node's own clock, while it lies within what both witnesses allow** | Chosen. If the two exclude each other, one is wrong, and either will do. |

The price is that a wrong clock can now expire a key early, by as much as the nearest right witness is vague.

## Slew

Leases allow for rates that differ by 3%. On Linux a time service corrects the wall clock by changing its rate, and the monotonic clock's with it. chrony's default limit is 8.3%, so two machines can differ by 18%.

| Option | Verdict |
|---|---|
| Allow for 18% | A lane's lease would lose 150 ms, a forwarded call's deadline 280, and the reply to a write that bypassed its cell would be held for 1.42 s of the 1.8 that it has. All would pay always, for a rare event. |
| Read `CLOCK_MONOTONIC_RAW` every time | Go reaches it only by a system call, which is over ten times as dear, twice for each read. |
| **Go's clock, less a slew that is measured every 5 ms** | Chosen. It is off by under 0.5 ms, or under 5 if the process is paused while it measures, and the errors do not add up. |

The wall clock now drifts against the node's, which would look like a leap every 70 ms, and make the node restless. So leaps are judged with the slew taken out of both.

## Snapshots with memory

A machine that is reverted to a snapshot with its memory gets old marks along with its old disk. Its wall clock then has to be set forward, while its boot clock is not, so the table of marks records the difference, and is emptied at a start if that has grown by a second.

That is no cure. The clock may not have been set yet, and a process that was running in the snapshot cannot tell a rollback from a pause. Restarting such a process as after a reboot was weighed: every step of a time service would then cost elections, and it could have voted before it noticed. So the manual says to reboot.

## Suspension

| Option | Verdict |
|---|---|
| Run everything on the boot clock | Costs a system call, 580 ns here against 33 ns. A paused virtual machine may not count it. |
| Run on whichever clock has advanced most | Unsafe. Setting a follower's wall clock forward would end its loyalty while the leader's lease still ran. |
| Give up the lead at a leap | Safe, but each step of a time service would cost an election in every cell, and writes under way would end `UNKNOWN`. |
| **Void what the node holds, and keep what it has promised** | Chosen. Setting a clock forward moves no lead or lane, and delays calls by about a round trip. |

Voiding the leases is not enough. Answers to heartbeats and beacons wait in the sockets while the machine sleeps, and would renew them. So those from before the leap are ignored: the envoy takes a new name for its clock. A read on a client's goroutine can also run before the host has noticed anything, so it checks the clocks itself.

Calls' deadlines are on the same clock, which the first version overlooked. A write that waited in a suspended leader's socket ran after its connection had given it up and confirmed the next one elsewhere. So at a leap a leader also changes its office, which hands back all that it has not run. A write that is on its way to another region may end `UNKNOWN` if the clocks at both ends leap together.

Voiding alone also let one machine take its shards down. With its clock set forward every 20 ms, a leader kept its office but never a lane's lease, and its region's gateway had 92 of 99 writes and every read refused. So a node whose clock leaps twice in half a second hands its leads to members whose clocks do not, and declines them for 5 s. In the same script nothing is then refused.

At first only a step forward was a leap. But a wall clock that is set back during a suspension hides it, if the boot clock stood still too, and two leaders then held leases. A step back is now a leap as well. A pause between the readings of the two clocks looks the same, so that case is measured again.

The first script passed with some of these guards taken out, because the woken leader heard of its successor before it read. `TestSuspendedClock` now keeps that news from it, and fails without any one of them.

A read's clocks cost about 105 ns (`BenchmarkClocksOfARead`, AMD EPYC), against 68 ns for the two monotonic readings that a client's read took before.

Reading the boot clock once a millisecond looked free in that benchmark, and was not: each system call woke a thread of Go's scheduler. At 22,000 operations a second, twelve nodes used 3.8 to 4.5 cores instead of 3.2 to 3.6. It is now read with a raw call, when the wall clock has shifted or every 100 ms, and they use 3.4 to 3.9 against 3.5 to 3.8.

## Strong reads

A strong read waits for a roll call of the cell. Heartbeats would have served, but each answer to one makes the leader probe that member's log, and wakes the follower that is meant to be sent entries only every 10 ms. The roll call has its own message, and is numbered rather than timed.

Confirming the lane in the same way would free strong reads of clocks altogether, but takes a round trip to the nearest region: 30 to 60 ms instead of under one. They keep the lane's lease.

With every read strong (`bench --rate 10000 --users 20000 --seconds 8 --no-travel --read strong`, twelve nodes on an overloaded 32-vCPU machine, three runs each), the median read went from 1.8, 1.9 and 1.7 ms to 2.6, 4.0 and 2.8 ms, and the servers from 3.5, 3.2 and 3.4 cores to 3.8, 3.7 and 4.0. With the machine less busy, the median rose by about 0.2 ms.
