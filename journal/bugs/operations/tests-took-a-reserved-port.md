# A test's server could take a cluster's port, and the simulation ran out of memory

Both failed a full run of the tests on a crowded host. Neither is a bug of the product.

**The port.** A node of `TestLongReadBesideAWriter` got "address already in use" for a port that its cluster had reserved. We did not catch the holder. A reservation keeps a port from being drawn, but lets anybody who names it listen there. The tests' Valkey and S3 servers drew a port, let go of it, and named it later, Valkey at each restart. A cluster could reserve it in between. Those servers now hold a reservation of their own. `TestAStoppedServersPortGoesToNoCluster` shows it.

**The memory.** The simulation's tests let their heap grow to nine times its live size, as most worlds are small. On 32 cores a few large ones ran together, and the process was killed at 42 GB. It now collects its garbage at 12 GiB.
