# Wait where two histories look alike, and count a folder only where it last served

## The problem

Six known ways to lose a write or answer wrongly involved folders, and a seventh turned up: a cache on the data's own volume. Each earlier fix had added a note somewhere (visits, rosters, imprints, addresses), and each note had a place that it could not speak for. Two were recorded as impossible to fix, by the same argument: a harmless run ends on the same disks as the harmful one, "and the harmless run must go on by itself".

That last step was wrong. What must need nobody is one lost region, or one lost disk in each. The harmless runs were a lost region *and* a restart of everything else, which may wait.

## Rule 1: wait

| Before | Now | Ends |
|---|---|---|
| Cells that had all resumed went on without one silent region, after a timer | They need every region, or one that has not resumed, or `vouch` | [Two of three move and return](../bugs/regions/two-regions-move-and-return.md) |
| With two regions, a cell in doubt beside one with amnesia waited only if a machine's note of *visits* said so | It always waits. The visits are deleted. | [Two regions in turn](../bugs/regions/two-regions-in-turn.md), and [a note on the volume](../bugs/folders/note-inside-the-folder.md) |
| A cell with amnesia recovered from the other of two, though that had only resumed | It waits for its folders, or for a `vouch` there | The same, when the first machines have not rebooted |

The third line was not in the plan. The known script reboots the first machines, so the cell is in doubt. Without the reboot its marks vouch for it, and it answered the recovery as if it were sure. The model `returning` shows that without the rule `Wary`. A review found that [a silent member](../bugs/regions/a-region-of-two-lacks-its-witnesses.md) can hide the same record.

These rules only make a cell wait longer, and change no message. So they run in format 5 too, beside v0.6.0. That release reads the field `Away`, which is now always sent as true, so its leaders apply the second line as well. It takes no `vouch` for the third, so status says to upgrade that region first.

## Rule 2: a folder counts only where it last served

A replica notes its *place* as it catches up, and has forgotten if it starts anywhere else, or on a copy of its files. What should a place be?

| Option | Verdict |
|---|---|
| `/etc/machine-id` and the path | Many containers have no id, or share their image's. And it says nothing of a cache that has been wiped, which was one of the ways to lose. |
| A random id in the machine's roster | It lasts exactly as long as what the machine knows of the folder. But a cache on the data's volume travels with a clone. |
| Both | Chosen |

A roster that cannot be saved, or that goes with its container, takes the id of the marks in shared memory. So it holds until the next reboot, for as long as the marks protect the folder.

The place goes in the two fields of the replica's note that the visits left free, and the imprint of the files stays as it was. A first idea was to hash the place into that imprint. Then the upgrade, and the way back, would each have looked like a copy, and voided the marks of every node. As it is, v0.6.0 overwrites the two fields, and such a folder is judged once by its files alone.

**`Copied` could not go.** A restored backup is a copy on which no order should be needed, but other copies of that backup must not pass for it later. That is just what `Copied` did, so it stays for folders of an earlier founding, and for peers that run v0.6.0.

It also stays for a copy of a folder that v0.6.0 served from. The first draft counted that as forgotten, and every saved cluster of v0.6.0 then waited for an order, although that release's manual lets a whole cluster move onto copies. Such a copy now keeps the old rule until the upgrade is finished. After that it can only be from before the upgrade, and has forgotten, [as has a clone](../bugs/upgrades/clone-from-before-an-upgrade.md).

`homestead dev` gives the order itself as it starts, since its folders can be nowhere but in its own.

## Restoring

`restore-folders` writes a new founding. One id must reach every host, so the first run draws it and the others are given it. Deriving it from a name that the operator picks was rejected, as a script would pick the same name twice. An operator who forgets the id gets nodes that ignore each other, which loses nothing.

The plan was to drop the saved addresses, and delete the guards on them. Neither was done:

- The directory is also stored in the data, so the real addresses come back with its next amendment. Frames of another founding are dropped, but the handshake comes first, and takes a name. So the handshake now compares foundings at any address that the process's file lacks.
- v0.6.0's manual says to copy by hand and replace the token key. Without the old guards, that would join the real cluster.

## Cost

| Case | Before | Now |
|---|---|---|
| One region is down, and all others restart at once | Went on after about 2 s | `vouch` |
| One region of two is lost, and the other restarts | Went on | `vouch`, or after a reboot `declare-lost` in both |
| Two regions or more move at once, or reboot without their caches | Went on | `declare-lost` in each |
| One region loses its disks, and all others restart at once | Went on | `declare-lost` in that region |
| A restore | A new token key, and `declare-lost` in each region | One command on each host |

## What remains

Put back the disks *and* the caches of all of a write's holders, on their own machines, and reboot. Every bit is then as if the write had never been made.

The same goes for a cluster whose regions have all moved at once, on an order, and all return to the folders that it gave up. One that has moved without an order does notice its return. Both cases are [assumptions](../../docs/contributing/details/promises.md#what-they-rest-on).

## All regions but an empty one return

Two regions of three move on an order, and later return to their first folders, just as the third is without its own. That looks exactly like one lost region during a restart of the rest, which needed nobody, so old data was served.

This was first made an assumption, and then a known issue, because waiting failed nine simulations that expected no order. That was the same wrong step as at the top of this page. Each of those tests loses a region *and* restarts everything else.

A recovery now waits for an emptied cell's folders unless some cell has kept serving: one that is neither in doubt nor awaits an endorsement. The first trial asked for `declare-lost` in every region. Only the empty region's folders can show the move, so one order there is enough, as it already was for a region that stays silent. The first trial also missed the case in which the old machines have not rebooted, which the model now covers by emptying one region of three.

For a while the rule began only with format 6, because the saved clusters of earlier releases that lack a region's folders no longer opened without an order. But folders that were left behind before an upgrade cannot know of it, so they [still served old data](../bugs/folders/old-folders-beside-an-empty-region.md). The rule now runs in every format.

The wait can be long, and a member that [stood aside for a loaded copy](../bugs/replication/copy-loaded-in-doubt.md) came back after a few seconds without entries, which cost the others that copy. The waiting cell now logs a seal each second that changes nothing.

The tests that expected no order keep their faults, and now check the wait, give the order, and find the write. `TestOneLostRegionAndADiskInEachOtherNeedNobody` lost its reboot of one region, and `TestARegionThatIsLostAsAllRestartNeedsOneOrder` has its former faults.

A second reading found two faults in that wait:

- **A reboot ended it for a moment.** The recovery took "not in doubt" from a region's report, and "has not resumed" from its latest beacon. One that resumed and then rebooted passed both tests. The second round began, and recorded the missing folders as replaced, so their return no longer helped. Both facts now come from the report, which is asked for again until it will do. `TestARebootDuringTheWaitForFoldersGivesNoneUp` failed before.
- **Status hid the order.** If only the other regions' processes had restarted, each offered `vouch`, and status shows two such steps at most. It now leaves those out while folders are awaited. `operator/region_lost_amid_restarts.py --together` showed it.

The simulated operator gave the order once any one node of each other region had restarted. It now takes two, and a script restarts them all in turn with no operator. It also ignored the refusal that says to stop a running member first, which stalled one seed whatever the rule.

## Tests

The rules `Unanimous` and `Wary` in the model `returning`, `Unknown` in `renewing`, and `Placed` in `forgetting` each fail without their rule. The simulation has `moved_regions_test.go`, `renewals_test.go`, `copied_folders_test.go` and `shifts_test.go`, and real clusters have `restore_test.go`. `operator/clones_on_other_machines.py` moves one region at a time, and then reads 100 old balances of 100 on v0.6.0, and none now.
