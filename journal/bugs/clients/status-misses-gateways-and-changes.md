# Status said healthy beside a dead region, a stuck order or a gateway's bad file

**Found** by models, testing upgrades, regions and access.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `upgrade/gateway_status_misses_an_added_region.py` | A process listed only the regions in its own file. | It says whether that is all. Unless it does, the command asks the nodes for their lists. | `TestTheRosterOfAGatewayGainsAnAddedRegion` |
| `access/status_misses_a_gateways_bad_file.py` | Status asked only nodes. | A gateway with refused files or an expiring certificate tells three nodes each second. Refused files, on any process, make status fail. | `TestANodeKeepsAGatewaysReport`, `TestRefusedFilesAndGatewaysAreNotHealthy` |
| `regions/removal_of_a_half_listed_region_never_ends.py` | Status ignored a region's stage. | It fails while any region is being added or removed. | `TestAnUnfinishedRemovalIsNotHealthy` |

Having the command ask each gateway was rejected. Gateways run beside applications, often where an operator cannot reach them, and one with old files may not know the operator's new password.
