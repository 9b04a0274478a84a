# The whole load on separate machines

## Questions that one host cannot answer

One host has room for neither the users nor the disks of the main job, and its network is a function call. The smallest cluster with the main job's load on each node has twelve nodes of four cores, 10 million users and 825,000 operations a second.

1. What do such machines allow a write at best? `bench machine` times bare writes on them.
2. Where does a node's time go with 10 million users, twelve shards, TLS and a real network? One host's profiles, with 300,000 users and six shards, may point at the wrong costs.
3. Do the peak, the burst and the faults pass there?
