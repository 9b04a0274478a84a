# One record for a call, and waits that events end

## Problem

A write had a record in the router, another in the cell, a stream and a receipt, each allocated, and two maps to find them by. Whatever could not go on was tried again every 2 ms: under overload that took a fifth of the loop. Forwarding and sequencing were methods of the cell's leader, and could be tested only by running a cluster. A mutation that kept parked calls for ever passed every test.

These choices were made by argument, and checked by the simulation.

## The record

| Option | Verdict |
|---|---|
| Put the state in the client's call | No record to make. But a router may give up on a call that its own node's former leader must keep in its place, and the cell would have to move every link to a copy |
| **One pooled record that points to the call** | Chosen. Giving up leaves the cell that record, with a copy of the call |

Whatever outlives a call now copies it, so its caller can reuse the memory. Lists hold numbers rather than pointers, and a number that has left its window finds nothing.

## Waiting

Most waits are for a lane: its owner, its lease, its freshness or its position. Those change in dozens of places. Rather than have each of them signal, the forwarder compares a lane's state with what it last saw, once a turn and only while something waits for it. That cannot miss a change, and a dead lane's calls are not woken by the others' progress.

We first left waits for a link's speed to the 10 ms tick. A trial takes several probes in a row, and a script's refusal then took 1,007 ms of its second. An echo is now an event too. Waits for the date or a lease are still ended by the tick.

## The cell's own calls park at the sequencer

They used to be withdrawn, and held by the forwarder, while other regions' were parked. One queue for each partition serves both, and is what lets [a dear write](dear-calls.md) run without a check at commit. A parked call is refused 250 ms before its deadline, so that its sender hears `TRYAGAIN` where it used to conclude `UNKNOWN`.

## What it saved

With users spread over a region's nodes, at 400,000 operations a second, reusing messages and buffers took the cluster from 8.5 allocations an operation to 5.4 (`bench --any-node --users 100000`, one run each). The host was too busy to compare CPU: 56,400 operations a core-second before, and 49,400 after. With as many writes as reads, the router and the forwarder now take about 2.5% of the CPU, beside 4% for running the commands. What is left of theirs is mostly cache misses on a call that was last touched a round trip ago.
