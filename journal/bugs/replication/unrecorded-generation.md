# A recovery that nobody recorded let an old folder pass for the last

Found by a model, reviewing the [note that spares a founder](../storage/sound-member-was-blamed.md), and shown in the simulation.

## How it showed

A cell began several recoveries with a stand-in, and each was cut short before another region heard its second round. It then recovered on other folders, and a member changed folders once more. When a write's holders all started on earlier folders, the shard went on without that write.

## Cause

Folders are ranked by the generations of recoveries. Those only rise once the other regions have recorded them: a cell on other folders knows of no other. But the founders noted a renewal as the second round *began*. So a folder could get a rank from generation 6, and then outrank the one that replaced it in generation 3.

## Fix

The founders note renewals only after every region has answered the second round (`finishRenewing`, in `lane/amnesia.go`).

## Cost

When several cells are in doubt and one has a stand-in, its recovery takes a sync longer. Waiting for the next heartbeats instead made a new cluster's far regions so late that neighbours took their lanes.

## Tests

`TestNoFolderTakesItsStintFromARecoveryThatNobodyRecorded` and `TestAFolderIsSparedNoRenewalButItsOwn`. The models count generations in one place, and so could not show it.

## What failed

Sparing a folder only from the renewal of that very generation. The unrecorded renewal was in the cell's own log, and hid the later one, as only a node's highest is kept.
