# Founding is an order

## Problem

Up to v0.4.0 a cluster was founded by its ordinary recovery: every cell is in doubt, asks the others, hears of no entries, and goes on. That was one procedure fewer, and it could not tell a new cluster from one whose volumes were not mounted. An upgrade by a full stop is just when that happens.

A script stopped nine nodes, moved their folders away and started them. Status said healthy, and 300 of 300 confirmed balances read as absent. A real folder that was then put back was outranked by the new history, and discarded.

There are two faults in that. Nothing says which history a folder belongs to. And a recovery takes "nobody has anything" for "there never was anything", which also hits a single shard whose twelve replicas are gone.

## What says that a cluster is new

These were weighed by argument.

| Option | Verdict |
|---|---|
| A flag or a key in the configuration, for the first start | It is still there at the second. |
| `init` writes a token into each data folder | Folders are on other hosts, and often made by whoever mounts them. A token beside the configuration outlives the volume. |
| The marks in shared memory say that the node once had data | They are gone after a reboot, which is when volumes fail to mount. |
| **An order to the running nodes** | One more step for a new cluster, and the only one that nothing repeats by itself. |

## One id from any number of orders

| Option | Verdict |
|---|---|
| The node that gets the order draws the id | Two orders make two foundings. The model finds that in 2,000 states. |
| Paxos among all nodes | Promises would have to be stored by nodes that should stay empty. |
| The id is a record in some shard | That shard may be the one that is lost, and cells would have to run before they know whose they are. |
| **The first node in the file carries out every order** | An order needs all nodes anyway, so depending on one costs nothing. |

It needs all nodes because a silent one may be the last with data. A majority would found a cluster over it.

Clusters that exist already need an id too. Drawing one would be a second protocol, run during an upgrade with some nodes down. Instead every folder of formats 1 to 3 has the id 1, which no order draws. The cluster's name already tells such clusters apart. The id is saved before the folder's identity is rewritten, as only the old identity shows that it is due.

## A crash in the middle

An id without started shards looks like a cluster that has lost its data. A repeated order should finish the first, and must never start the second empty, or a script that repeats it would bring the fault back. So the founder saves its id as *unfinished*, and clears that when every shard has a final entry. Only then does the order succeed.

That leaves a window: a founding that was never seen to succeed, and yet took writes, lost all of a shard, and got the order again.

## Where the id is checked

The handshake was the obvious place. But the simulation has no handshake, and a connection would have to be dropped when one end comes by an id. Eight bytes at the head of each frame keep the whole rule in the core, where seeds run it.

That keeps a stranger's data safe, but its node would still open the store, and convert an older one. So it first asks three nodes of each region, and exits if most are of another founding and none is of its own. "Any that differs" would let one wrong folder stop every node of a cluster that is starting.

An empty folder does not take the first id that it hears, or one wrong folder beside one replaced disk would make a quorum. It needs two nodes that agree and none that differs, or else the most after a second. One that has seen every folder empty [takes only a new id](../reviews/review-of-copies-and-founding.md). It does not hear gateways, which keep running through a full stop of the nodes. A gateway that finds the nodes in another founding starts afresh, as its directory would outrank the new one's.

## A shard without data

The wait comes at the end of a recovery's first round, before anything is sealed. The cells' logs are then still blank, so folders that are put back are not outranked.

Seals and lineages do not count as data: a cell may have sealed for a source that was then lost. `declare-lost` does not imply the order either, since one dead node beside eleven unmounted volumes would be enough.

An old folder that returns after `start-empty` has a rival history under the same id. Having the order declare every region lost would make it discard that for certain. But an operator who then finds the real folders, and misses one region, would have the empty history erase them all. A node that stops on a conflict is the lesser evil.

## What the checks found

- **The model** found that a roll call's answers outlived their order. A node said that it was empty, got its folder back, and a later order counted the old answer. A script that repeats the order would have kept such an answer for ever. Each order now calls the roll anew.
- **A shift in timing** made an old script fail, for a fault of its own. A leader whose clock leapt before every tick sent heartbeats at each leap, which put off the regular one, and only that considers a handover.
- **A real cluster** came up with us-west's lanes in us-east. The founder's cells recover first, and took the others' leaps for bids, to which a cell yields for a second. That could follow any power cut too. Going by the size of the step did not help, as several cells leap to nearly the same epoch. A cell now yields only to one that is able to own a lane.
- Two empty members that hear nobody no longer form a cell. Two scripts need them to, so their disks now lose all but the id.
