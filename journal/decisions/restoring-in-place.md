# Folders up to format 5 open only through a restore in place

## The problem

v0.6.0 and older noted nowhere which machine a folder served on. So at an upgrade a stale copy looks just like the latest folder, and [two regions on such copies served old data](../bugs/upgrades/clone-from-before-an-upgrade.md). An order in format 5 had no date, so [tokens outlived the writes that it gave up](../bugs/upgrades/tokens-passed-an-order-in-format-5.md). Both had tests that were expected to fail.

Deleting the code that runs in format 5 cures neither. It also breaks the rule that took a folder at its word until the format rose, as the format has now always risen.

## Options

| Option | Verdict |
|---|---|
| Count every such folder as forgotten | Tried: a stopped v0.6.0 cluster waits for `declare-lost` in every region. That works, but the wait looks like a loss, and all the old copies stay in the same founding. |
| Trust them, and have frames carry a flag that says all replicas have noted a place | It keeps both bugs until the flag is set, and is one more thing on the wire. |
| Require `restore-folders --from` | Sound, but it needs room for a second copy of every folder. |
| **`restore-folders --in-place`** | The same new founding, and it writes only the folder's five small files. |

## How it works

The operator picks the folders by giving them the new id. Any other copy is of another founding, and is ignored. Tokens are keyed by the founding, so all older ones end. The id names the newest format, so there is no upgrade to finish.

The command first replaces the identity's format line with one that names the new id. No release starts on that, and it keeps the only proof of whose an unlabelled folder is. It then writes the founding and the labels, as a start does, and the format line last. A second run takes the id from the first folder that has it.

A node refuses a folder whose identity and founding are both up to format 5. The identity alone would not do, as v0.8.0 writes format 5 into every new folder for a moment. If the identity is lost or damaged the node starts, as it may be of an upgraded cluster. Each replica that has noted no place then counts as having forgotten.

The store of v0.3.0 and older is still converted by the node, a shard at a time, and the command only checks the room for that.

## What we had wrong

A restored folder of v0.5.0 or older has no imprint at all, and so counted as being where it last served. A second copy that was given the same id later then served old data, as it could after v0.8.0's `restore-folders --from` (`TestAStaleCopyThatIsRestoredLaterDoesNotCount`). It now counts as a copy, like any other restored folder.

## What it cannot do

The command takes the operator's word that the folders are the latest. And a cluster that took an order in format 5, and finished that upgrade under an earlier release, keeps its founding and its tokens. Replacing the token key ends those.

## Tests

`TestARestoreInPlaceGoesOnAfterAKillAtAnyStep` stops the command before each change to a file, twice over, for seven kinds of folder. `TestFoldersOfEarlierVersionsOpen` sees real nodes refuse each saved cluster up to format 5, kills the real command later and later until it ends, reads everything back, and gets `BADTOKEN` for the saved tokens in every region. The simulation has `TestStaleCopiesFromBeforeAnUpgradeDoNotCount` and its neighbours.
