# Trying to lose a write through copies, founding and drafts

## Problem

The receiver of copies, founding and the check on drafts were each written and tested by one author. The models leave out a load in a provisional generation, changes of members amid a rebuild, and full disks. Patches came later, and need each entry to be applied exactly once. So someone who wrote none of it read it, and aimed scripts at those places.

## What was found

**Folders that are put back one at a time lose writes.** Every volume is unmounted, and the nodes run on empty folders. Status said to mount the volumes and restart the nodes. If they are restarted in turn, as for any other change, the running ones take the id from the first real folder, and recover from it alone. Whatever that replica lacked is lost, although every disk is whole. A follower in a far region lacked a write that was confirmed just before the stop. A shard without data goes the same way.

| Option | Verdict |
|---|---|
| A recovery waits for an order if more disks are empty than the fault model allows | It adds an order to recoveries that need none today, such as that of two emptied regions, and needs the model. Not built. |
| An empty node adopts an id only from a majority | The same cost, and no help to a shard without data. |
| Status says to stop every node first | Done first, and still the advice for a shard without data: `FoldersThatArePutBackMayStartSlowly`. But a warning cures nothing. |
| **A node that has seen every folder empty takes no older id** | Done: `FoldersArePutBackOneAtATime`, and the rule `Wary` in the model. No documented recovery changes. |

The first option looked like the real cure, and is not enough. Once seven of twelve folders are back, one cell is empty and another has one real disk, which may lack a write that only its two neighbours and the empty cell hold. No count of empty disks tells that from a loss. The running processes know better, as they saw all twelve folders vanish at once.

A new cluster's nodes see the same, so they must tell a new id from an old one. The id is now the nonce of the roll call that led to it, which each of them answered. One that restarted in between goes by the founder's word that the founding is unfinished.

Three cases are left, in which disks cannot be told from lost ones: some volumes were mounted all along; every folder kept its id but lost a shard; or the order to found had never finished.

**A damaged leader's two stale members need not give up data.** Status told the operator to empty one. Stopping the leader is enough: the two re-form the cell without it, and recover from the other regions, as beside any silent member. That took 7.5 s in each of 40 seeds. Emptying one is left for when another region's cell is in doubt too, so that the recovery needs every member. The leader could also fall silent by itself. That is safe, as silence always is, but it needs a rule for when to speak again.

**`found` can succeed and leave shards waiting.** A founder that loses its disk amid the order takes the id back from its peers, as finished. A repeated order then does nothing, and status asks for `start-empty`. No write is lost. Finishing the order there would let it start a lost shard empty, so it stays.

**No test showed that an old cluster needs no order.** The fixtures open in a dev cluster, which gives the order whenever it is asked. They now check the inherited id, and also open beside empty folders.

## What held

Every run appended to long values, so that nearly all its writes were patches.

| Script | Seeds | Of which |
|---|--:|---|
| Members change amid rebuilds | 500 | 320 presumed entries, 74 rebuilt amid a load, 43 crashed in a switch |
| A load in a provisional generation, with lost and full disks | 600 | 565 staged one, 300 presumed entries |
| A damaged follower, crashed at some time after its switch | 150 | 99 switched, and 49 were mended without a copy. In 2 the damage was never met, so the script failed. |
| The same, crashed in the switch in half of the runs | 100 | It fails if the follower does not apply its entries again. |
| Merges, interrupted | 120 | |
| `found` and `start-empty` ten times a second, under any faults | 300 | 43 declared a region lost, 36 a node |
| The founder wiped or restored amid three orders | 300 | 4 drew two ids, and the minority was ignored. In 1 the script itself failed, by giving an order to a gateway that was restarting. |
| Mostly dear writes, with moves and evictions, under any faults | 250 | |

Shorter forms of five of them are tests.

A real cluster with 16 MiB a node took 57,600 transactions on hashes, lists, sorted sets and strings, while nodes and regions were killed and emptied. It made 20 rebuilds and 6 loads. Every reply and every final value matched a model, the twelve digests were equal, and no replica reported damage.

## Wrong guesses

- A forfeit bank takes patches for values that it lacks, and Pebble cannot merge those. That does mark both banks as damaged, but the copy is staged all the same, and the switch forgets the mark.
- A restart amid a rebuild of a frozen cell takes the rebuild's chunks for a load's. The next chunk in the log is then a first one, which erases them.
- A damaged follower may trim its log past its copy's point while it switches. Its floor then keeps it from voting as if it had nothing.

## Whether the changed tests still bite

| Test | Check |
|---|---|
| `MembersOutrankEveryLaterChange`, whose disks now keep the id | Fails without its cure |
| Commuters, who now stop with the workload | With `draft.stale` disabled, 7 of seeds 1 to 300 still fail |
| `NodeDeclaredLostWhileNoRegionAnswers`, the custody scripts, the attrition's odds | Read only. The faults and assertions are the same, or harsher. |
