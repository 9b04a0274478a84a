# What a start needs, and what a process must outlive

Each of these was found by a script that did what an ordinary machine or operator does.

## The log's reader

A collector that exits killed the node with SIGPIPE, which systemd takes for a clean exit. One that stalls blocked the reactor in its next line.

| Option | Against it |
|---|---|
| Make standard error non-blocking | The flag is shared with whoever else has that pipe or terminal, and means nothing for a file on a frozen disk. |
| Write errors at once, and queue the rest | The reactor logs damage as an error. |
| **Queue everything, up to 1 MiB** | A crash may lose the last microseconds' lines. |

A process that is ending waits a second for the reader. A panic's trace is written by the runtime, and can still block.

## Open files

Each replica keeps 8 files open, and each history file 2.

| Option | Against it |
|---|---|
| Ask the kernel | Listing 20,000 descriptors takes milliseconds, and only Linux can. |
| Count in a wrapper of the file system | Direct reads open their files around it, and it cannot answer before the store is open. |
| A cache of history files | A read would open a file on the reactor. |
| **Compute it, and hold the formula to the truth in a test** | Files that only a snapshot still holds come out of the slack. |

The same formula serves `--check`, from a listing of the folder.

## Converting in place

Renaming `store` fails on a mount and moves a link. We first meant to leave the old Pebble where it was, beside the new shards' folders. But then deleting it is not atomic, and "delete the damaged old store" would name the folder with the live data. So its files move to `store/old`, one at a time, which a restart simply goes on with. Only names that Pebble makes are moved, as a mount has its own.

The scratch store already saved a checkpoint every 32 MiB. Its note now holds the next key, which is all that resuming took.

## Answering while opening

`/healthz` only had to start earlier. Status is harder, as it asks the clients' port, and a shut port is what stock clients get over best: they turn to another node without telling the application. So the port stays shut for five seconds, which covers an ordinary restart. After that, or at once in a conversion, a second server lets operators in, and tells others `LOADING`, which clients know from Valkey.

## Slow readers

The kernel takes 3.5 MB of replies at once, and nothing more until a third has gone. A reader of 32 kB/s thus seemed stuck for over 30 s. A low-water mark on unsent bytes would mend that too, but costs a wake-up for each piece of every large reply. The patrol asks the kernel what has been acknowledged instead, once a second, and only of connections whose replies wait.

## How far the log reaches

Its index was cut at 262,144 entries, about half an hour. It now takes up to half of `memory`. We wanted `kept_log` alone to decide, but a day is 20 million entries a replica, and each checkpoint lists where the lanes' entries lie. Packing the index saves five parts in six of the memory, and nothing of that list. A day needs an index on the disk, and sparse positions in checkpoints. Neither was built, and the manual now states both limits.
