# Splitting the wait of the slowest writes

**Problem.** Nodes kept a histogram for each stage of a write. The p99s of the stages do not add up to the p99 of the whole, and cannot say which stages were long for the same write. The ways out and back were known only together, and only as a mean.

**Options.** Only the last was built.

1. The partner returns its times with its acknowledgement. That works on separate machines, but changes a protocol for the sake of a report.
2. The home adds up its own stages by the length of the whole wait. It cannot see inside the time abroad, which is most of the tail.
3. Each leader notes when a lane's position takes each step, and `bench` joins the notes by shard, lane and position. Nodes keep no state for a write, and pay one atomic load a step while nobody reads. It needs a common clock, so it works only on one host.

**A wrong guess.** The nodes' clocks were taken to be the host's. Each counts from its own start, and the first report had ways out of −44 ms. Times are now converted as they leave the node, and the test refuses a negative way.

**Limits.** A write is taken to be in its lane's next entry, so one that is held back looks quicker than it was. Writes that are forwarded from another region are not traced. Time in sockets shows only as the gap to the callers' p99. The cost of a running trace was not measured: it is about 50,000 events a second over twelve nodes in the shop's burst (estimated).
