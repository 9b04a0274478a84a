# With two nodes down, the first writes ended in UNKNOWN

Found by a model, testing the clients.

## How it showed

Five seconds after two of a region's three nodes were killed, the first write to each shard through each process ended in `UNKNOWN`. Later ones took 1.4 s, as the manual says.

## Cause

A route that finds no local leader waits 700 ms for an election, once. A write that then goes through another region is held for 1.24 s, and the two outlast a call. A route that was idle began that wait only with its first call, however long ago the nodes had died.

## Fix

A route does not wait if gossip says that two of the cell's members are down. That can be wrong at no risk, since the way through another region is always safe.

Shards run on other goroutines than the directory, so who is down is now published as a copy. The check that refuses `declare-lost` for a running node had been reading the directory's own map from there, which could have crashed the node.

## What is left

Gossip takes about a second to notice. A write that is sent in that second cannot know that no election will come, and may still end in `UNKNOWN`.

## Tests

The simulation's `TestTheFirstWriteWaitsForNoElectionThatCannotCome`, and `operator/first_writes_without_a_quorum.py`.
