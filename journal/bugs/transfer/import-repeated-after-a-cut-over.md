# A repeated import overwrote what was written after its cut-over

Found by a model, reading the import.

The manual lets an application start at `Cut over`. Its writes then make the comparison fail, and the import exited with an error and kept its state file. Running it again, as a job runner does by itself, counted as resuming, and put the source's old values over the confirmed new ones. The only guard was a sentence in the error.

The state file is now removed at the cut-over, so a repeat finds names that are taken, and needs `--replace`. Homes are moved after a cut-over even if the comparison fails, as no repeat can do that. The cost is that a comparison which is interrupted after a cut-over cannot be resumed.
