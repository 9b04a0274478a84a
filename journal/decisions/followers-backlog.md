# A follower's backlog

## Problem

In a profile of `shop.json` at 400,000 operations a second, applying was 20% of the nodes' CPU, and nearly a third of their reactors' time. Two thirds of it is for followers, whose data nobody reads. At [full size](../measurements/where-the-time-goes.md) the nodes that refused requests were those with a full reactor.

## The design

A follower checks an entry's effects, and copies their records to a list. A worker sorts 8 MiB of those by slot, and applies them in steps of 256.

- **The store hides it.** A transaction, a snapshot, a checkpoint or a new leader first takes over the worker's steps. So no caller had to change, and the replica has applied the entry as far as Raft, the lanes and feeds know. No write is merged away.
- **Headers do not wait.** The check of each entry's order reads them, and they seldom change.
- **It is bounded by what it will come to,** since a patch of 40 bytes may make 8 KiB dirty. Beyond 16 MiB the reactor applies twice what it adds. A new leader so has at most some 20 ms of work, by the costs below.
- **A checkpoint waits for a run or two of the worker,** so that what is left for the reactor is short.
- **Workers have a third of the processors to themselves.** At first they shared checkpoints' turns, but a checkpoint keeps its turn while it rests for the disk.

| Rejected, without being built | Why |
|---|---|
| Move a follower's whole turn to another thread | Its cell would need a lock, and a trial cost 4 to 7% more CPU. |
| Keep the backlog until the checkpoint, and apply and save each slot in one visit | A new leader would have five times as much to do, and orders and `ONCE` ids a second way into their files. |
| Point into the log's buffers, and copy nothing | A compressed entry has none that lasts, and the copy is a sixth of what is left on the reactor. |
| One member builds files for all three | [It was measured](saving.md#who-saves) at under 5% of a node, and nothing in these profiles changes that. |
