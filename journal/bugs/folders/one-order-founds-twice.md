# One `found` could found the cluster twice

Found by the simulation, in a fresh seed of `TestAnyFoldersGoAndComeBack`, and traced by a model.

## How it showed

An order at a gateway founded the cluster, and its answer was cut off. Writes were confirmed. Within the order's 10 s all nodes restarted without their volumes. The order then founded the cluster again, and those writes read as absent.

## Cause

A process sends an order on until it is answered, and a founder with an empty folder could not tell it from a new one. The command had the same mistake: it gave the order afresh to a process that had stopped amid it.

The model allowed this, as none of its claims counted an order's foundings.

## Fix

An order first fetches a ticket, which names the founder's run, and never takes another. A founder without an id takes only its own tickets, and no run draws two ids. With any other ticket an order can finish a founding, but not begin one. It then fails at once, and says that the founder's folder is empty.

An order counts as spent, too, if its process joins a founding before it has a ticket. So does the command's second try, which is `HS.ADMIN RESUME-FOUND`.

## Cost

One more round trip to the first node, and a field in two messages of format 5. If the first node restarts between its first answer and saving the id, the order has to be repeated.

## Tests

`TestAnOrderOutlivesNoFounding` cuts the gateway off at each moment in turn. There are also `TestAResumedOrderOnlyFinishesAFounding`, `TestAnOrderToFoundIsGivenOnce`, `TestOneOrderFoundsOnce` in the simulation, and the model's rule `Ticketed`.

The model now needs three orders to show that `FreshRoll` is needed. Its run with two had one of them found twice.

## What failed

- Refusing only an order whose process has since learnt an id misses a gateway that hears nothing at all. That was ruled out by argument, and is the second case of `TestOneOrderFoundsOnce`.
- At first a spent order believed answers from before the founding, and failed for no reason in `TestOrdersToFoundAtOnceAndAgain`. It now changes its nonce.
