# Forwarded writes: the lane says how they ended

## Problem

A write that arrives away from its home has to cross the slow link, and its home may move, die or be cut off meanwhile. It must run at most once, keep its place among the connection's other commands, and cost one round trip. And a lost link must refuse nothing.

These choices were made by argument. The figures at the end are checks of the winner.

## Options for the outcome

| | Round trips | When the home fails |
|---|---|---|
| The home replies once the write is final | Two: to the home, and from there to its partner | `UNKNOWN`, unless the client used `ONCE` |
| The home replies at once with a position, and the sender waits to apply it | One | The sender knows whether the entry survived, but may have lost the reply |
| **The reply goes into the entry, as a receipt** | One | The sender knows everything |

Receipts cost a few bytes in twelve logs for about one write in fifty. In return the protocol needs no rejections. A sender that applies a receipt knows that the write ran. One that first applies a handoff of the partition, or the opening of a new tenure, knows that it never will, and sends it again, in order, to the new home. Local writes take the same path, so a write that was in flight during a takeover usually just succeeds.

The design had stale routes rejected by epoch, with the newer route sent back. That is gone: gateways only route to the local cell, and the cell's map is the lane itself. A map cannot be corrected faster than the log that defines it.

A lone strong read gets no receipt, as it can be asked again. That would reorder it with a later write, so such a write waits for it. Reads behind a write do get receipts, which keeps a pipeline to one round trip.

## Options for a cut link

The design had each mechanism work around a cut by itself: entries fetched from any peer, freshness vouched for by any fresh peer, and something unstated for forwarded writes. **Relaying letters through a third cell** does all three in one place of about a hundred lines, and the lane protocol does not know that links exist. Fetching from any peer stayed, because takeovers and dead owners need it.

## Checks

In the simulation a cut link refuses nothing, and a takeover takes 1.4 to 2.5 s. On real processes a first write from 180 ms away takes 185 ms at the median.

## What we got wrong

We first let an `UNKNOWN` write land at any time, as the interface allows. The history checker demanded that it not land after a later command on the same connection, and that is what a user would expect. It took three fences: a deposed leader's letters are dropped, orders expire, and a router holds a stream back after an `UNKNOWN` when it changes cells. Even those [left gaps](connection-order.md).
