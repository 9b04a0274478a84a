# A tester's check of the speed work, splits, pub/sub and fields that expire

A model that had written none of it read the changes, and then aimed real nodes at the places where two of them meet. No write was lost, no answer was wrong, and no process crashed or hung. All ran on four cores of a crowded host, so nothing here says how quick the cluster is.

## What was run

| Trial | Result |
|---|---|
| Seven runs of an independent recorder, with about 115 rules each: handovers, power cuts that lose unsynced writes, old disks, large values, three splits under faults, and nodes of v0.8.0 | 3,275,881 requests and 99 faults. Two runs passed. Five broke only the limit of 1.8 s on an answer, at a load on the host of 100 to 370. |
| A build with the race detector under `homestead verify`, beside large values, erasures and subscribers | One race in the first run, and none in a second after its fix. Some answers were late. |
| `events/messages_and_fields_under_faults.py`, three seeds | 16,864 writes and 36,378 messages, through 24 faults and three splits. All were in order, and no field went early or stayed late. |
| `events/busy_receivers_under_faults.py` | 59,640 sends ran once and in order, through six faults and a split, with receivers so far behind that new sends were refused. |
| Three users of 69 MiB in all, changed while a backup followed them through a split, and restored into three shards | All 11,433 keys were equal, with their fields' deadlines. |
| 52,320 random new commands, also in transactions, scripts and sends | Each connection got all its replies, and the cluster stayed healthy. |
| The new commands in the same forms, through and to nodes of v0.8.0 | Each was refused before `finish-upgrade`. One in a sent script fails only as that is delivered. |
| 1,758 erasures in the pipelines of twelve connections, with `audit_file` | Each erased its own user, in its turn, and had both of its lines. |

## What was found

- **A data race.** The worker of a follower's backlog read a slot's hint for prefetching while the reactor wrote it. It could change no data. Its author had just found it too.
- **A backup through a gateway of v0.8.0 called itself format 7** after `finish-upgrade`, though it had hashes of format 8. It now asks a node.
- **A home that runs v0.8.0 lets a script erase by a name that it assembles.** So `erase = false` and the audit trail are whole only once every node is upgraded.

## Seen once, and not explained

With large values, 1% loss and writes that already took up to a second, a returning region sealed its lane twice for a planned takeover that it did not finish. The lane had no owner for 5 s and for 7 s, while no fault was in force. The guess is that it could not fetch the last large entries in time. Writing 3 MB a second to a returning region's lane over such links did not show it, with this release or with v0.8.0.

## Wrong guesses

- A sent script is not checked for the scripts that it sends, which looked like a way round `erase = false`. It cannot send any.
- The note's patch is a copy of several records, and could undo another's write to one of them. Nothing else writes records while a sync is under way.
- A reader of a follower's store could miss the backlog. Each way in drains it, or declines to answer.

## By reading only

After a long stall only the first pass has the kernel date its input. A connection that is accepted then is first read in a later pass, so its request counts as new, and may be answered late. No write's safety rests on that.
