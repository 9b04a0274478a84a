# A floor for the running format

## The problem

v0.8.0 could run in formats 5, 6 and 7, beside two earlier releases. That took 47 tests of the running format, spread through the files of every feature, and about 800 lines. Three known wrong answers existed only before `finish-upgrade`: epochs that leapt too little, tokens without a date, and stale copies of v0.6.0's folders.

## The decision

`wire.Floor`, which is 7, is the least that a process writes. A rolling upgrade starts only from v0.8.0 in format 7. Folders of format 6 open in place after a stop, and older ones through `restore-folders --in-place`. All that was ever stored is still read.

## Options

| Option | Result |
|---|---|
| Raise `wire.Oldest` | A node refuses v0.7.0's folder. It also drops the first frames of a v0.8.0 gateway or emptied node, which begin in format 5, and stored headers and the gossip's digest change. |
| A floor, and nothing else | One new node finishes an unfinished upgrade without an order. v0.8.0's nodes in format 6 rose to 7 within 8 s, and a remaining v0.7.0 node was cut off. |
| A floor, and refuse every node that writes less | An emptied v0.8.0 node writes format 5 until it hears from a peer, so it could not rejoin upgraded peers. Not built. |
| A floor, and refuse them while the folder's `identity` is below 7 | The first start must write 7 there, so the second start would raise the cluster. Not built. |
| A floor, and refuse them until the founding or a region's promise shows format 7 | Chosen. Neither changes without an operator's order. |

A node tells another what it writes in its hello's `Needs`. To a gateway v0.8.0 says 6 at most, and a process without a folder knows no founding. So those go by the stamp of the first frames, and join no cluster that is below the floor.

`TestAnUpgradeFromTheOlderReleaseIsNotFinishedUnaskedAndTakesAStop` runs all three releases together.

## What is left

Two mistakes together can still finish such an upgrade. A new node runs among the old ones, and then a new gateway or empty node joins through it, or v0.8.0 is put back on its folder. Nodes of v0.7.0 are then cut off until they are upgraded.

The simulation can no longer write formats 5 and 6. Its seeds keep those foundings, and begin in format 7. The pinned bytes and the saved clusters cover the reading of older entries.

## Wrong guesses

- **The flags `Format6` and `Format7` did a second job.** A plain read was one whose only flag was `ReadOnly`. Without those flags, `DUMP` ran with no transaction and crashed, and `HS.SCAN` skipped a user's patterns. The unit tests found both. `NotPlain` now says so.
- **A backup must not have the floor.** Its reader judges an archive of format 6 by other rules, and it kept that version in a `wire.Format`. It now asks for `Risen`.
- A cluster in format 8 has a folder line that one flipped bit turns into `format 9`. That is refused as a later release's, and not mended, since a later release's damaged line could read the same.
