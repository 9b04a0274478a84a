# The format rises on an order

## The problem

Every release so far needed a stop of the whole cluster. The negotiation of formats existed, but it raised the format by itself a few seconds after the last node was upgraded. So the way back closed before anyone could see the new release under load.

## What was chosen

`homestead finish-upgrade` has one region make the promise that its manager used to make unasked. The other regions' managers follow any region's promise. That adds no message and no field, so nodes of v0.6.0 can take part in everything up to the order.

## A new cluster

A new cluster should not need the order. Three ways were weighed.

| Way | Why not |
|---|---|
| `found` also gives the order | Every node must first list its version, in a compare-and-set each: 250 of them contend in a region. New commands would be refused for the first seconds, and a crash between the two steps leaves a new cluster in the old format. |
| A field in the cluster's file | v0.6.0's files must keep working, and an edited file could raise the format beside old nodes. |
| **The founding's id names the format** | Chosen. v0.6.0 drew only odd ids, so an even one can carry a version in its lowest byte. Every process knows the id before it opens a cell, and every folder keeps it. It costs 7 of the id's 62 random bits. |

The founder takes the lowest version that any node on the roll reads, so founding a cluster of mixed releases is safe too.

## The folder

A start used to write the format's line into `identity`, which would have barred going back. The line for format 6 is now written in the background, once the format has risen. Writing it before the first record in that format would put a sync on whichever goroutine meets the first such frame. A crash in between is harmless: v0.6.0 is refused at the handshake, and stops at a stamp that it does not know.

## Gateways

A review found two faults.

- **A v0.6.0 gateway joined a cluster that had begun in format 6,** as it would after a restore with the old files. It served plain commands, but such a cluster signs its session tokens with a key of its founding, so a node's token got `BADTOKEN` at the gateway. The handshake now refuses it, and says to upgrade it. An upgraded cluster keeps the old key, and its old gateways. The test of the real roll now passes one session of the Go client between such a gateway and the nodes, and allows no error.
- **A process that had just started said that the upgrade was unfinished,** with an `ERR` that no client retries. A gateway or an empty node is in format 5 until it hears otherwise. It now answers `TRYAGAIN` until it has a founding, and takes the format from the frames that told it the founding. Raising the format on any stranger's frame would have been shorter, but that may be of another founding.
