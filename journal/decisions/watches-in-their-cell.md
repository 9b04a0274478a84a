# A `WATCH` is kept in its cell

## The problem

[The ledger of watches](../bugs/clients/ioredis-runs-unguarded-at-a-stop.md) had one round at a time, which sent all of a process's open `WATCH`es to every node of the region, and waited for them all. A model found three costs of that, with ioredis 6.2 on two regions 60 ms apart. Those figures are from a busier host than the later ones, so compare each with its own control.

| | v0.8.0 | Now |
|---|--:|--:|
| p99 of a `MULTI` with all nodes well, and while a standby stands still for 150 ms a second | 80; 210 ms | 67; 68 ms |
| Frames for a `MULTI` with 3 nodes, and with 24 | 16; 48 to 56 | 15; 13 |
| Bytes between nodes for a watched checkout, alone and beside 3,000 open `WATCH`es | 3; 167 to 188 kB | 3; 3 kB |

The scripts are `clients/one_slow_node_delays_all_transactions.py`, `transactions_cost_more_with_each_node.py` and `open_watches_slow_all_transactions.py`.

## The decision

What counts as lost, roaming or in doubt has not changed. Only who is told and asked has.

| Change | Cures |
|---|---|
| A request goes to the three holders of its partition's cell. | The frames |
| Each peer has a link with its own question under way. | The slow node, which would otherwise hold up a shared round |
| A question has only what has changed since the last that was answered. The ledger has an index by key. | The open `WATCH`es |
| A transaction that comes alone makes its claim at once. Only a pipeline asks for a survey, once for each cell. | A survey's size, which follows the open `WATCH`es of a cell |

**Referrals.** Only a `WATCH`'s own node knows whether its client has hung up, or has just been heard from. So holders name that node, and the asker asks it too. That costs a second round trip only where a partition has an open `WATCH` at a fourth node.

**A majority must vouch.** A holder vouches once it has had the cell for 2 s, and has then asked all nodes for what they know of losses. Without a majority, the request goes to all nodes, as it used to. That one rule covers a restart, a move, a split, an asker with an old placement, and a cell that is down.

**Format 7** is the same code with one cell that all nodes hold, and with whole lists.

**The three guards.** `Layout.Orphaned` refused each connection's next transaction on a failed node's slots, and was all that unknown libraries had. They now use the ledger, and lose a `WATCH` only with its node. So a crash has only the watched partitions refused. The old guard stays on in format 7, as v0.8.0 tells of no such `WATCH`, and can be deleted with that format. Kept slots stay too. They are no longer what makes any client safe from a crash, but without them each move of a lead would have open transactions refused.

## Costs

- Unknown libraries' `WATCH`es and transactions on the cluster port take a round trip in the region.
- A `WATCH` is known to three or four nodes, where all knew of it. If a cell's nodes all fail, nobody knows which partitions were watched. Each of its transactions is then treated as after a whole region's restart. A cluster client's older connections are included, since they no longer end with the nodes that forgot.
- A process that is no holder keeps its own losses, and does not learn that another has used one up. So a lost `WATCH` can have two late transactions refused.
- A silent node is asked once a second until it answers.

## Turned down, without a trial

| Option | Why not |
|---|---|
| Put `WATCH`es in the cell's log | A commit and a sync for each, and none could be taken during an election. |
| Let the leader judge alone, under its lease | It saves four frames. But each change of leader would need a handover of its own. |
| Treat nodes as gateways, with no referrals | Holders would judge by ages that are 0.1 s old, and a node would not learn that its `WATCH` had gone astray. |
| One exchange for each shard, with whole lists | 3,000 open `WATCH`es would still cost kilobytes a transaction. |

## What failed

A node that gained a cell first took all that was open at the nodes it could not hear for lost. Beyond a cut link, a node that had just started then refused transactions beside sound `WATCH`es. The wait of 2 s already lets the former holders learn of a death, so that was taken out.

A referral first named only a node. If that had just restarted, its new run answered that it had no `WATCH`, before the holders had heard of the restart. [The seeded test of routes](parts-of-a-connection.md) found that in 2 of 400 seeds. A referral now names the run, and `TestANodeThatHasJustRestartedDoesNotVouchForItsEarlierRun` keeps it so.

## Tests

The package's tests now run in format 7, and with the watcher inside and outside the cell, through the real encoding. `TestATransactionCostsTheSameInAnyRegion`, `TestASlowNodeHoldsUpOnlyItsOwnCells`, `TestAWatchFollowsItsCellToOtherNodes` and those after it are new. All 32 scripts of `test/faults/clients` about `WATCH` passed once.
