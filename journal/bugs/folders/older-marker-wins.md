# An erased reply came back after a merge

## The problem

A user was erased for the 26th time in the simulation, and a repeated `ONCE` id then returned the erased address. It was seed 7 of 100, and the six seeds that had been run until then passed.

An erasure's marker is an outcome under the empty id, and each erasure replaces it. Every other outcome is written once, and two places relied on that. Printing the marker's deadline at each lookup showed it going back by four erasures, just after the regions had merged their copies.

## Causes

The first guess was a snapshot. It reads outcomes in the order of their files, in which a later marker can come first, and its receiver keeps the last. A test showed that this was a real fault, but the seed still failed with it fixed.

The seed's own cause was the merge. It takes the outcomes of both copies, so the one that was behind could overwrite the other's marker.

## The fix

A snapshot leaves out a marker once it has passed a later one. A merge takes a partition's marker from the copy that it takes the partition from.

Giving each erasure its own key would keep outcomes unchanging, but a lookup would then not know which key to ask for.
