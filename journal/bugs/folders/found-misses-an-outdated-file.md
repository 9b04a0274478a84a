# `found` did not notice that the first node's file was outdated

**Found by** a model, operating the store by its manual.

**How it showed.** Nodes had been added, and after a power cut no volume was mounted. One added node was still down, with its data. `found` should have been refused, as the first node could not ask that one. It founded the cluster again, and every key read as absent. No folder was erased.

**Causes.**

1. Files were compared by their highest node id. But an added node's id [comes from its name](../security/init-swaps-ids.md), so a later one may be lower.
2. Only the order and the roll call's answers carried that id. A running node that the first one did not list was never heard.

**Fix.** Queries and answers list the nodes that were added to the sender's file. An added node with no founding queries the first node every 100 ms. Once that has heard of a node that it does not list, it founds nothing until it is restarted.

**What failed.** The first list included nodes that are gone. A tester removed two and added them back under their names, which gave both files the same list. Now an older file that still lists a removed node also has `found` refused, until every process has the latest.

**Tests.** `TestNoFoundingWhileOnlyAnotherFileHasANodeBack`, `operator/found_misses_a_returned_name.py`, `TestNoFoundingWhileAnotherFileListsALowerID`, `TestNoFoundingBesideAnEmptyNodeThatTheFounderDoesNotList`, and `operator/found_misses_an_outdated_file.py`, also with `--twice`.
