# After all data was lost, status asked for a region that had been removed

**Found by** a model, testing data folders. Status said to bring back nodes that no longer had addresses, and went on saying so after `start-empty`.

**Cause.** A removal is stored in the directory, and was lost with it. The file cannot stand in for that, as a region may be left out of the description without having been removed.

**Fix.** For a region whose nodes are all undescribed, status gives the command that removes it. `declare-lost` and `start-empty` come first, as status already said. It costs nothing.

**Tests.** `TestARegionWhoseRemovalWasForgottenIsNotAskedBack` and `folders/removed_region_is_awaited_after_a_total_loss.py`.
