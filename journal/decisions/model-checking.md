# Model checking: three small models, bounded by faults

## Problem

Five ways to lose a write had survived 140,000 seeds, and the rules that replaced them were argued just as the old ones had been. Such a loss takes three or four faults, each in a window of milliseconds. A seed draws that by luck, and a search does not need any.

The model was written beside the code, from its design and then from the code itself. [Silent holders](silent-holders.md) has the rules that it overturned. This is about the model.

## Options

| Tool | Verdict |
|---|---|
| TLA+ and TLC | The field's own notation. But the tests need only Go, and a check that needs Java would be run less. Not tried. |
| Search the real code's states | No gap between model and product. A cell's state has Raft's, a store and timers in it, and can be neither copied nor compared. Not tried. |
| **A checker in Go, of about 300 lines** | 1.6 million states a second on 8 cores, or about half that while it also searches for progress from each. |

| Shape | Verdict |
|---|---|
| Every member of every region | The product of the sizes below. Not tried. |
| **A cell, the regions and a load, apart** | Each assumes what another shows. The seam is the weak place: a promise made in doubt had to be added to the cell's model before it could see one being lost. |

## Keeping it small

The first version made every message a step of its own. Two restarts, two formations and two elections took 5.8 million states, and several of the losses need three of each.

| Change | Effect |
|---|---|
| A formation, an election and a round happen at once, unless a *delay* is spent on one of their messages | 0.6 million states for the same budget without delays. With one they were 20 million, when a timeout was allowed too. The worst hole needed just one. |
| All logs of a state are paths in one tree, so a log, a point and an old disk are each a byte | "Any earlier disk" is a set of bits, and needs no step that takes a snapshot. |
| No member names another: a slow answer is kept by its sender, under the asker's ticket | Symmetry is a sort. |
| The cell starts one formation after its last recovery | A generation that no region knows of is there from the start. Finding the loss that roots prevent went from not within 12 s to 1.4 million states. |

Progress is checked as reachability, from every state, with the faults ended. That search first took over 40 s where the plain one took 3. It spent its elections on cells that had a leader. It now respects loyalty and hears every member that is there, which is also the stronger claim.

## What it found, and what I did

Three holes were found by argument while reading the design for the model: an intact generation that no region knows of, a mark without its term, and a superseded cell that takes others' writes. The model confirmed each. It also confirmed a fourth, from reading the code: an old declaration that renews itself. I had offered a cheap cure for that, and it refuted the cure in 17 steps. It found four more itself:

| Hole | Steps |
|---|---|
| A founder that answered, and then committed more, counted although it never accepted | 8 |
| An order's uncommitted root outranked writes that were confirmed later | 13 |
| A vouch that kept its root lost to an intact generation that never committed | 14 |
| A slow founder made a generation intact after an order had been committed in it | 14 |

The third of these was my own cure for the second. I proposed it before the run that refuted it had been made.

The last shows the limit of a budget. I suspected it, and two runs passed. It took four restarts, only because the model had no other way to make three healthy members form again. The code has one, and with that step one restart is enough.

Several alarms were the model's own faults. A partial cell's restored disk counted as a holder. A write that was turned away was confirmed by a later commit. A round that ended in the lapse of a declaration was skipped. That last one hid states rather than inventing them, and only the search for progress showed it.

The claim about a dark region was narrowed four times, each after a run that broke it. In all of them a recovery or an order had begun to make a new root, and two members with good marks then had to wait for the region. That is intended, and the claim now says so. One of them took 51 million states.

## What it missed

The simulation found a hole that the model had passed (seed 249790). A write moves to a cell that has already given its second report, its first holder forgets it and then reports, and the inquirer recovers without it. The model had such runs: a delay splits a round, and two faults are enough. But it claimed only that no write is *overwritten*, and here the other forgetful cell goes on to recover the write. It also had an adoption fetch all that the source has by then, which hid the hole when the disks were empty.

It now checks what a cell has as its recovery ends, and lets an adoption stop at the reported entry. That takes about half as many states again.

| Rule | Result |
|---|---|
| Any report counts | Fails in 9 steps |
| Start again if a region's two reports are from different generations | Fails in 11, as a region that was declared lost can erase its data and keep its generation |
| **And if they count its losses differently** | Holds. No witness has forgotten between its reports, so whichever held a write as the second round began reports it. |

The new claim also found a forgotten epoch that an old disk brings back. [Leaps](epochs-and-orders.md) cure that.

Two more runs failed while declarations were stored. In one, a cell that lacked a member waited for it without need. In the other, an operator gave up both other regions of three, and what was given up was taken again. Both went with [stored orders](epochs-and-orders.md#orders-are-never-stored).

It also missed the largest loss of v0.3.0, that a copy erased its receiver first. The model of a load had one cell and no lost disks, and its claim excused a replica that was erased. The model of recovery took a cell to forget nothing unless it was in doubt. Neither checked that assumption, which is just what "the seam is the weak place" had warned of. `catchup` now covers it, and finds the loss among 5,000 states.

## Rebuilds

The models had left rebuilds out, and [the last known loss](staged-rebuilds.md) was in them. Their claim also had the simulation's old flaw: a fault excused every write that it took off its last disk, even if another member had erased it a moment before. Now a write that a member lets go of stays owed until a fault hits that member too. With the old rules, that finds each scripted loss in 13 steps or fewer.

| Shape | Verdict |
|---|---|
| A model of rebuilds alone, which assumes generations | It would have passed the first rules. Three of the holes need a recovery that a member has missed, which is the seam again. |
| Everything in `rejoining` | One checkpoint already costs it several times the states. Loads need two, and a spare bank. Not tried. |
| **Who is stale, and which copy will do, in `rejoining`; the banks in `rebuilding`** | Budgets without a checkpoint grew by under a tenth. The seam that is left is a load in a provisional generation. |

A member's checkpoint is one more point in the tree. Where its log begins is not stored: a laggard may be sent either entries or a copy, and progress must do with the copy.

| Hole | Found by | Steps |
|---|---|--:|
| A copy from before the recovery that fetched the member's writes again | Reading the rules, then the search | 12 |
| The same, as the first cure spared a leader that had applied its own first entry | A failed search for progress, which showed that the model was stricter than the code | 11 |
| Raft overwrites a tail that a recovery went on without | Reading the rules, then the search, once it had a timeout to spend | 13 |
| The first cure for that rebuilt a member whose own recovery was never committed | Reading a trace | 8 |
| A leader presumes for ever | The model's log overflowed | 19 |

The last was luck. Progress is checked as reachability, and the cell could always have formed again instead, which the code's timers would never do. But presuming had been made free, so that the old budgets would reach as far as before, and the loop then had no bound.

Three more guards came from reading, and no budget needs them: for members that are gapped in different loads, for where a gapped leader began, and for a damaged member that is sent presumed data. Each seems to take an old disk or a second generation, which `rebuilding` lacks. They are argued, not shown.

Staging also made three old refutations longer. Without roots, fences or renouncing, an outranked member used to lose a write in the step that formed the generation. It now takes a further election.
