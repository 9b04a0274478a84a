# `found` drew a new id beside data

Found by a model, testing the operator's tools.

## How it showed

Nodes of v0.5.0 kept `store` and `log` on volumes, and the rest of the folder in containers that the upgrade replaced. Status called the folders empty and offered `found`, which succeeded. No key was lost in those runs, but a shard that none of the mounted volumes held would have started empty.

## Cause

The roll call took "has no founding" for "has no data". Labels keep the id in both parts, but v0.5.0 wrote none.

## Fix

A node notes at its start whether its store or log has anything (`Storage.HasData`). If so it says that in the roll call, which then draws no id, and in its status. It still takes the id from any peer that has one.

## Cost

If no copy of the file `founding` is left, the operator has to write one, as the manual shows. `found` used to get such a cluster going.

## Tests

`TestNoFoundingBesideDataThatHasLostItsRecord`, `TestAStoreAndALogAloneAreNoEmptyFolder` and `operator/found_beside_a_store_and_log_of_v050.py`.

## What failed

On paper: giving such a folder the id 1 by itself would shut it out of a cluster whose other nodes still have the real one.
