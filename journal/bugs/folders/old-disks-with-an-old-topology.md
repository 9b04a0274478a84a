# Old disks that come with their old topology

Found by reading, and then shown in the simulation, before any release could add a region.

Regions that return on disks from before an [addition](../../decisions/adding-and-removing-regions.md) wait for the added region, because their `topology.toml` lists it. But a snapshot may bring back the file too. If all the older regions returned so, none had heard of the new one. They recovered from each other and served old data. They also dropped the added region's letters, so they went on doing that while it could reach them.

## What can be known

| What went back | Who knows better | Now |
|---|---|---|
| The folders and the file | Each machine's [note](../../decisions/where-a-folder-counts.md). An addition restarts every node, so a folder from the time of the old file is from an earlier run. | They wait for their last folders. This held already: the test that showed the bug had given its machines no notes. |
| Whole machines, with their notes | The added region, which goes on calling them | They stop as soon as it reaches any of them. |
| The same, while the added region is cut off from all | Nobody that they can hear | Still open, and no fix is possible. |

A node now heeds one thing from a region that its file lacks: word that a region has been added. It comes in every letter, or else in the record that the node fetches when such a region pings it. The node tells those that it gossips with, saves the fact, and exits. It cannot start again until its file lists the region, and then it waits for that region like any other. No new message was needed.

A recovery after a reboot takes at least 1.2 s, and the added region calls every 100 ms. So in the simulation all nine nodes stop before they serve, although it reaches only one region of three. That is a race, and no promise.

| Option | Verdict |
|---|---|
| Tell them in the handshake | It does not compare foundings, so a region that was left running could stop a restored cluster. The simulation has no handshake either. |
| Stop at any call from an unknown region | A new region's nodes start before the others have the new file, so every addition would stop the cluster. |
| Save all the stages that a letter names | They are one shard's, and the directory's count for every shard. Only the order itself is saved. |
| Stop only the node that is reached | The other regions would take its lanes over, and go on. |

## What no system can do

Take two runs. In one, the cluster never grows, and all its machines lose power. In the other, their snapshots are taken at that moment, the cluster grows and confirms writes, and the snapshots are put back while the new machines are cut off. Every bit that the old machines can read is the same, and they have no address to ask. To be safe in the second, every cluster would have to wait for an operator after every loss of power, which promise 1 and its rule 4 rule out.

A second history then begins. When the cut heals, the old nodes stop. If they are given the new file, the two histories conflict, and the added region keeps its own: a test checks that after 400 later writes, and after that region has rebooted.

## An added region without its folders

Old disks *with* the new file ask the added region what it knows, and any answer counted. One whose volumes were not mounted said that it had never been added, and old data was served.

Its machines' notes tell it from a region that is about to be added. So an empty cell gives no answer if any member's machine has served the shard, and the others wait for it as for a silent region. If they are empty too, status suspects the volumes. At first only the leader's machine was asked, so one new machine could hide the other two. A model found that by reading. Members now tell each other as the cell forms, from format 7: `TestAnyOneMachineOfAnAddedRegionShowsThatItHasServed`.

On new machines the two look alike. Waiting then too was built, and worked. But every restart of all regions before an addition then needed an order, and all that it adds is a case in which [every other machine has gone back with its note](snapshots-from-the-latest-run.md#what-is-left), which loses writes in any cluster. So we left it out.

## Tests

All are in `sim/forgotten_regions_test.go`. `TestOldMachinesStopOnceAnAddedRegionReachesThem`, `TestAnAddedRegionKeepsItsWritesBesideOldMachinesThatWentOn` and `TestOldDisksWaitForTheFoldersOfAnAddedRegion` fail without the fixes. `operator/old_machines_meet_an_added_region.py` has real processes. `TestOldMachinesWaitForAnAddedRegionThatIsCutOff` is expected to fail.
