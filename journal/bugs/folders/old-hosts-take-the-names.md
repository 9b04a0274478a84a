# A moved region's old hosts took its names

Found by a model, testing the operator's tools.

## How it showed

A region had moved to new hosts, and the new file was everywhere. The old hosts booted with their old folders, under a service manager that restarted them. As each real node was restarted, its old host took its name, and all three were refused theirs from then on. After a full stop, the old hosts served the region until the real nodes came up.

## Cause

The only test of a claim was [whether another process answered to the name](../../decisions/twins.md), and none does while the real node is down. The old host then held the name, and was defended in it. Its list of predecessors now had the real node, too, so [other regions](../operations/changing-addresses.md) no longer counted that as a rival.

## Fix

The directory already orders a node's addresses, and every node saves it. A hello now has its sender's *residence*: the last version of its region's record that it knows to have it at its own address. Any node refuses a peer that a later record has elsewhere, unless its own file lists that peer's address (`transport/moves.go`).

| Case | Then |
|---|---|
| A node moves, with its folder or an empty one | It has no residence at the new address, and is vetted as before. |
| A node moves back, onto its old folder | Peers whose files say so take it, once the later host is silent. Any other refuses it, and says what to do. |
| An old host hears of the move from a peer that took it | It does not save that record, so it keeps its residence (`directory/residence.go`). |
| A peer was down during the move | If its file lists the new host, an old host with an earlier residence is no rival to that. |

## Turned down

- Refusing any address that a name has had. That forbids rolling a change of ports back.
- A serial in `topology.toml`. An edit by hand would not raise it.

## Cost

A move back onto old folders needs the new file on the other nodes first, or the `directory` file deleted.

An old host with an empty folder, or one that runs v0.5.0, has no residence, and cannot be told from a node that is moving there. Nor can one whose successor has yet to register, which takes a few seconds. Those are kept out only while the real node answers.

## Tests

`moves_test.go` in `transport`, `TestAnOldHostIsToldFromOneThatTheNameIsComingTo` in `directory`, and `operator/old_hosts_take_the_names.py`.
