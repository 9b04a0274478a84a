# Three full replicas, not two and a witness

## Problem

Every write is applied and stored twelve times. A cell's quorum needs three logs, but only its leader serves, so a third copy of the data looked like waste.

## Both sides

Commit `7103284` has a witness behind the constant `witnesses`; `5484beb` removes it. A cell's last voter logs, votes and tracks the lanes, but applies nothing to its store and never serves. If it wins an election, it brings the other survivor up to date and hands over. It does not handle changes of members, and was not put through the simulation.

Both sides ran alternately, three times, with twelve nodes and the generator on a 32-vCPU virtual machine: the reference workload without travel, 100,000 users, 300,000 operations a second. After 25 steady seconds, one node was killed, and started again 4 s later. Disk writes are the host's, from `/proc/diskstats`. Traffic is from the emulated links' counters.

| | Three full replicas | Two and a witness |
|---|---|---|
| Server cores | 11.7, 11.2, 11.1 | 10.8, 10.8, 11.5 |
| Disk writes, MB/s | 184, 208, 201 | 178, 181, 181 |
| Between regions, MB/s | 25.4, 25.5, 25.5 | 25.5, 25.5, 25.5 |
| Peak memory of all nodes, GiB | 7.2, 6.9, 6.9 | 5.9, 5.7, 5.6 |
| Steady write p99, ms | 84.9, 74.2, 74.3 | 74.7, 74.8, 75.3 |
| From the kill until all is writable, s | 0.57, 0.51, 0.47 | 0.52, 0.50, 0.50 |
| Write p99 of the 7 s around the kill, ms | 430, 283, 376 | 270, 301, 532 |
| From the restart until ready, s | 2.3, 1.8, 1.7 | 1.6, 1.6, 2.0 |

No run refused anything or gave a wrong answer. The machine's neighbours were busiest during the first pair.

## Why full replicas

The witness saves 18% of the memory and 10% of the disk writes. Its 4% of CPU is within the spread of the runs, and latency and recovery are alike. It still receives, logs and syncs every entry, and that is the larger part of a follower's work.

Against that, a cell that loses a full replica has one copy of its data left, and only one member that can serve. If that one fails too, the data must come from another region. Placement and changes of members would also have to know of two roles.

These runs are short and their data is small, so they understate compaction. A witness would also save a third of the space that data takes. That is the reason to look again, if disks come to dominate a large cluster's cost.
