# A machine's note went missing with the folder that it spoke for

Found by a model, testing [two regions that miss their volumes in turn](../regions/two-regions-in-turn.md) on real clusters.

## How it showed

The nodes' home was their `dir`. Each region started without its volumes in turn, and 100 of 100 confirmed balances were absent.

## Cause

The note of the last folder was on that folder's volume, so each folder had a note that named itself. Only the manual said to keep it elsewhere.

## Fix and cost

A node of two regions refuses to start like that, as does `--check`. A cache that is outside `dir`, but on the same volume, is not noticed: the root disk may rightly hold both.

## Tests

`TestANodeOfTwoRegionsMustBeAbleToNoteItsFolder`, and `operator/note_inside_the_folder.py`.

## Later

A cache beside the folder, on its volume, did lose the same 100 balances (`field/note_beside_the_folder.py`). A cluster of two regions now waits whatever its machines have noted, so the refusal and its Go test are gone: see [where a folder counts](../../decisions/where-a-folder-counts.md).
