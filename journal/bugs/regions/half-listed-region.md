# A region could be neither added nor removed after a slip

**Found** by models, testing regions and folders.

**An interrupted addition** (`regions/removal_of_a_half_listed_region_never_ends.py`). Only some nodes had restarted with the new file. The order to remove was stored, but a leader that does not list a region takes no step for it. The order is now refused until every node lists the region, and the command first brings that about, as it does for an addition.

At first the command then demanded that every node be ready, even if none needed a restart. A model that tried to break the fix found that: `regions/dead_node_blocks_giving_up_a_region.py`, and `TestARegionThatAllListIsGivenUpBesideANodeThatIsNotReady`.

**A corrected name** (`folders/corrected_name_blocks_a_new_region.py`). A region's first description fixes its first nodes, and the order waited for each, even one that had been taken out again. It now goes on without those, if every cell has two others. They are then replaced like any node that is gone, which takes a minute. With fewer, the refusal says to describe and start them.

Letting `init` rewrite the first nodes was rejected, as it cannot tell whether the region has been added.

**Tests.** `TestARegionThatSomeNodesDoNotListCannotBeRemovedYet` and `TestARegionIsAddedWithoutANodeThatIsNoLongerDescribed`.
