# Work that is done aside, and used afterwards

## Problem

v0.4.0 lost confirmed writes with no fault at all. A dear write reached its new home ahead of the handoff. The header was cold there, so the brief run took the partition for one that has none, and the slot's floor happened to equal its moves. The draft was made from the data as it was before the old home's last write. By the time it was committed the header did match.

The design had said "only a handoff can come between, and the header shows that as it does to any call". That checks the *call's* route. Nothing checked the *draft's*. So we listed everything that is worked out at one time and used at another, and asked of each what it rests on, and which line says that this still holds.

## The list

| Worked out | Rests on | The check | Found |
|---|---|---|---|
| A draft | Its partition's data | Later calls are parked, and `draft.stale` compares the header that it saw | **Lost writes** |
| A local read, long or short, and a step of `SCAN` | A view, and the store's only moving forward | `Cell.stands` | **False errors, and a token that could fall short** |
| A read sent to its home | The limits where it began | Too long for the home is `TRYAGAIN` | **A false error** |
| `WATCH` | Versions | Compared at the home. A missing key has none, so the connection's calls report meeting it ([since replaced](../bugs/clients/watch-of-missing-key.md)) | **An `EXEC` on a value that was gone** |
| A read set, a device's read, a preload, a segment | The slot's base | `slot.rewrites`; anything newer is in a memtable, which wins | |
| A detached transaction | The slot as it was | `Tx.unchanged`, or else its own view | |
| A scan's gaps | The memtables that it saw | `slot.memtables`, and what was appended since | |
| A place in a history file | The file | `errGone`, and the key stored with the value | |
| A parked call | Route, deadline, lease, its sender still waiting | It runs again from the top | |
| A held call | Its serving term and header | `Request.term`; the header is read again | |
| An overdue key that a sweep found | Nothing | The home runs `EXISTS`, which deletes it only if it is overdue then | |
| An empty partition that a sweep found; a visit | Nothing | The header is read again in the write. Neither depends on the data | |
| Look-ahead | Nothing | It only warms the processor's cache | |
| A call's size and cargo | Its last run | Only paces. Both are measured again before it commits | |
| A draft's date, and whether disks were full | When it began | None. The call takes effect as of then, within its own 1.7 s, and the reserve allows for that | |
| Any background job's `done` | The leader or tenure that asked | Dropped if that has ended | |

Copies, merges, salvage and reading a log back work on snapshots that name their own positions.

## Drafts

| Option | Verdict |
|---|---|
| Start no draft until the header is loaded | Closes this route only. A brief run that stalls loads nothing, so it would also need a second kind of load |
| Void a draft when a handoff arrives | Right, but safety would hang on a notification that so far only saved time |
| **Have the draft note the header that it saw** | Chosen. It compares state, whatever the route |

A draft mixes the pending writes of when it was asked for with the store of when it runs. That is sound: if the partition had left in between, its handoff is among those pending writes, or else the call's own route is out of date.

## Local reads

A read used to check one view after reading, for both freshness and the lease. A long read outlived that view, and a renewal counted only if nothing had been applied since. Beside any writer it was sent to its home, whose limit on work is fifty times lower, and got that limit's `ERR`.

Our first cure checked the view when the read took its snapshot. That still failed a read that had waited for its turn, or needed a second round of loads. It also let a read outlive its leader, and then take its token from a replica that had since been erased. The old code had that race too, a few instructions wide.

We next thought of checking only *before* the read, since the store only moves forward. That is enough for freshness. It is not for the lease: a deposed leader may go on applying entries that it learns to be final, before its successor does, and a connection would then read backward.

So the two are split. Freshness is judged before, at a moment after the call arrived. Afterwards one function checks that the run of views is unbroken and that the *current* lease holds. It replaced three, and reads the clock as often as before.

## WATCH

`WATCH` of a missing cart, a read that finds an item, another connection's checkout, and then `EXEC`: the cart is missing again, so both charged for the item.

| Option | Verdict |
|---|---|
| A count of removals in the header | A write for every `DEL`, and one key's removal aborts watches of all the others |
| The home remembers recent removals | A watch that is older than that memory must abort for nothing, and a move loses it |
| **The connection's own calls report finding the key** | Chosen. It never aborts for nothing, and costs others nothing |

A key that comes and goes unseen still passes, unlike in Valkey. The transaction then rests on nothing that is untrue at `EXEC`.

## Why seeds never drew it

Their caches were either so small that everything was cold, or so large that nothing was. The bug needs a cold header beside a warm floor of the right height, and a call that overtakes its handoff.

| Added to the seeds | Stale drafts in seeds 1 to 300 |
|---|--:|
| Four commuters of one slot, who follow each move with a dear request | 0 |
| Each behind a stranger's move, which holds the lane up | 1 |
| Random eviction, and commuters who leave together | 0 to 2 |
| The stranger's link cut for a moment | 5 |

Those counts are small, and each change redraws every seed. Evicting in all regions was a mistake: it delayed the old home's calls, and so undid the race.

With `draft.stale` disabled, 22 of seeds 1 to 600 now fail: 17 lose a confirmed write, and in 5 a strong read misses one. The first is seed 7.
