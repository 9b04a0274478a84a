# `found` gave an empty cluster in place of one that had data

Found by a model, testing the operator's tools.

## How it showed

- The first nodes' volumes were missing, while nodes that had been added ran with their data. `found` succeeded, and 200 of 200 balances read as absent.
- The first node had crashed at the very end of `found`, and the cluster was used all the same. Much later only its volume was mounted. Status advised repeating the order, which started the missing shards empty.
- After a name had been corrected in the description, `found` waited for the old one.

## Cause

A node heard only those that its own file listed. A founding could stay unfinished, with the right to start shards, while the cluster served. And the roll included nodes that were gone.

## Fix

- Any node is a witness of its founding, listed or not. Nodes answer the roll only after a second, by which time running ones have reached them. An order is refused while some process lists a node that the founder does not.
- Every node keeps the founding as unfinished until it hears otherwise, and no cell serves until then. So whatever a repeated order starts has never had a write.
- Added nodes that are gone are not called. A first node that is gone would be a member of the first cells, so the order is refused at once, and says to run `init` into a new folder.

Founding takes up to a second longer, and an interrupted order must be repeated before anything is served.

## Tests

`founding/order_test.go`, `TestNoWriteIsTakenUntilTheFoundingIsFinished`, and the rule `Gated` in the model, which had simply assumed it.

## What failed

- Giving up the right to start shards before using it is simpler, but then no interrupted order can be finished.
- A founder that loses its disk amid the order still takes the founding back as finished, and status then asks for `start-empty`. It cannot take its peers' word that it is unfinished: one of them may have been down ever since.
