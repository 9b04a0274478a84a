# `init` swapped two nodes' ids, and took a region of two

Found by a model, testing the operator's tools.

## How it showed

`topology.toml` was restored from a first node's folder, as `init` advised. Two nodes that had been added since then got each other's ids, and joined the wrong region's cells. Separately, a second `init` accepted a description that had lost a node's line, and revoked that node.

## Cause

New nodes were numbered in the description's order, from the highest id in the file. A region's nodes were counted by its founders, even those that were gone.

## Fix

A new node's id is a hash of its name, above all ids that were counted out. The directory lists no node whose id or name it has for another. `init` counts the described nodes, and its advice says which copy to take.

## Cost

Ids in logs are longer. A node that v0.5.0 added, and that a restored file lacks, gets a new id: it refuses its folder until a later file is found.

## Tests

`TestAnOlderClusterFileChangesNoNodesID` and `TestARegionCannotShrinkToTwoNodes` in `config`, and `TestNoNodeRegistersWithAnothersIDOrName` in `directory`.
