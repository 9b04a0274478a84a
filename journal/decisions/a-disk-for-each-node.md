# An emulated disk for each node

**Problem.** On one host, twelve nodes share a disk. In the shop's burst they write 1,190 MB/s, and 12 to 38% of writes were refused for that alone. With folders in plain memory nothing is refused, but then a sync is free, and a design that syncs twice in a row looks as good as one that syncs once.

**Options.** Only the last was built.

1. A block device or a FUSE file system for each node. It would catch every write, but needs privileges, and its own threads would be a large part of what is measured.
2. `sync_ms`, as it was. It delays only the log, knows nothing of bytes, and ends on a timer of the reactor's, which adds wake-ups that a disk does not.
3. Each writer sleeps in the kernel for as long as a model says, as it would in direct I/O. The model is one number, the time at which the disk is next free, so booking a write is one compare-and-swap.

The price of the third is that a write which goes around both `vfs` and `directio.Writer` must book itself. The machine's note and `atomicfile` do.

**Accuracy.** A sleep gets up to 50 µs of timer slack by default, a sixth of the sync, so the thread turns that off around it. `BenchmarkSync` then gives 358 µs for a sync of 300, in one run on a virtual machine. The rest is the waking of an idle core, which a device's interrupt would pay too. A wait costs three system calls. Its share of a node's CPU was not measured.

`sync_ms` and `stall_ms` stay as they are, so that workloads keep their meaning and v0.8.0's nodes can still run them. They add to the emulated disk.
