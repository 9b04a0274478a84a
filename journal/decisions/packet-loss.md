# Packet loss between regions

**Decision.** TCP carries every frame. Unless a connection between regions has shown that it loses no packets, its Control, Writes and Calls frames are also sent over UDP, cut into Reed-Solomon shards, and the receiver takes whichever copy is first. Those connections use CUBIC until they lose packets, and BBR while they do.

The design was chosen on a pair of processes. [Whole clusters](#whole-clusters) then found its weaknesses, which were all at changes of load.

## The problem

A write may take one round trip and 15 ms. TCP needs more than another round trip to replace a lost packet, and holds back everything behind it. So 1% loss delays far more than 1% of frames: 22% of small ones, and 82% of large ones.

## Method

`go run ./internal/lab/lossbench`, as root. Two processes in network namespaces each send 400 frames a second over TLS, at random times, for 60 s after a warm-up of 20 s. A relay delays each IP packet, at an MTU of 1,500 without offloads, and nftables drops packets independently. The round trip is 60 ms unless stated.

Lateness is the time from sending to delivery in order, less the link's delay. CPU is that of both processes, with the generator's timers, and without the kernel's receiving, which runs in the relay. Bytes are all those on the wire, for each byte of frames. Each row is one run of 48,000 frames. The host had 32 cores and other work, with load averages of 25 to 45, which accounts for a few milliseconds at p99.9.

## Results

With 1% lost each way:

| Design | Frames | p99 ms | p99.9 ms | Over 15 ms | CPU µs a frame | Bytes |
|---|---|---|---|---|---|---|
| One connection, CUBIC | 300 B | 276 | 458 | 29% | 86 | 1.25 |
| One connection, BBR | 300 B | 81 | 130 | 22% | 114 | 1.39 |
| 2 copies on 2 connections, BBR | 300 B | 48 | 62 | 4.1% | 133 | 2.83 |
| 3 copies over 32, BBR | 300 B | 3.0 | 10.5 | 0.07% | 222 | 4.50 |
| 3 copies over 128, CUBIC | 300 B | 3.1 | 7.2 | 0.002% | 233 | 4.48 |
| **TCP, repeated over UDP** | 300 B | 1.0 | 6.4 | 0.01% | 184 | 5.13 |
| One connection, CUBIC | 10 KB | | | 94% never arrive | | |
| One connection, BBR | 10 KB | 325 | 450 | 82% | 138 | 1.07 |
| 2 copies on 2 connections, BBR | 10 KB | 236 | 289 | 67% | 194 | 2.14 |
| 3 copies over 32, BBR | 10 KB | 85 | 145 | 40% | 500 | 3.22 |
| 3 copies over 128, CUBIC | 10 KB | 94 | 134 | 99.9% | 608 | 3.23 |
| **TCP, repeated over UDP** | 10 KB | 1.6 | 10.9 | 0.06% | 255 | 2.50 |

Without loss:

| Design | Frames | p99 ms | p99.9 ms | Over 15 ms | CPU µs a frame | Bytes |
|---|---|---|---|---|---|---|
| One connection, BBR | 300 B | 38 | 101 | 1.2% | 123 | 1.36 |
| One connection, CUBIC | 300 B | 0.5 | 2.6 | 0% | 125 | 1.36 |
| **As chosen** | 300 B | 0.9 | 6.4 | 0.04% | 113 | 1.36 |
| One connection, BBR | 10 KB | 62 | 240 | 1.2% | 173 | 1.05 |
| One connection, CUBIC | 10 KB | 0.6 | 2.8 | 0% | 175 | 1.05 |
| **As chosen** | 10 KB | 1.1 | 5.7 | 0.03% | 156 | 1.05 |

The striped design is in commit `22954e2`, as `internal/transport/lossbench/striped.go`. Its rows and the single connections' were measured there, with the warm-up raised to 20 s, and with `"bbr"` changed to `"cubic"` where the row says so.

## Why

Copies protect a whole frame or nothing, so they get weaker as frames grow, and each of many thin connections has a window too small for a burst. Parity works on packets, and gets cheaper as frames grow. Striping matches it only for small frames, and needs dozens of connections for each peer.

Keeping TCP underneath costs one more copy of the bytes, only during loss. In return UDP needs no acknowledgements, retransmission or congestion control, its keys come from the TLS session, and a firewall that blocks it leaves the latency of one BBR connection (measured: 21% and 82% late). QUIC was not built: one ordered stream waits for retransmissions as TCP does, so the parity would still have been ours to write.

## Wrong guesses

- **BBR everywhere.** It breaks the p99 on a perfect link. The silences of 181 ms match its habit of shrinking the window to four packets every ten seconds, to measure the round trip. CUBIC collapses under loss, so connections switch between the two, and the repeats cover BBR's pauses.
- **A backlog of 250 ms means congestion, so stop repeating.** Each BBR pause leaves one, and 3% of 10 KB frames were late.
- **A backlog alone will show congestion.** With 4 MB/s of frames on a link of 6 MB/s, the repeats overflowed the link and kept their own trigger alive: 20% late. Now a tenth of packets lost, or a full queue, stops the repeats for ten seconds, and they resume only if loss goes on without them. That run is now 5% late, and carries almost no repeats (1.06 bytes a byte).
- **300 packets are a fair sample of that tenth.** At 12 MB/s they raised false alarms, and 8 to 17% of frames were late. A sample now lasts at least a second.
- **Look for loss when a frame is sent.** At 180 ms, CUBIC collapsed before the switch, the full queue refused every frame, so nothing looked again, and half of all frames were lost. The check now runs for refused frames too.

## Whole clusters

Twelve nodes and four generators ran on virtual machines of four AMD EPYC cores, with huge pages, TLS and fsync. Tunnels added the reference round trips, and dropped 1% of packets each way between regions, at an MTU of 1,500. Each run had a new cluster, with loss from its start.

A steady load was never the trouble. At 110,000 operations a second, `68f5c07` had a home write p99 of 75.5 ms in its slowest region. On the connections that were examined at 55,000, every frame of the busy ones was repeated, and 99.9% were within about 5 ms of the quickest.

### A flood cost a lease

In the first run's preload, one node's leases ran out, and it took its own four lanes over again. Beacons share a stream with entries. Frames of up to a megabyte were too large to repeat, and everything behind them waited for a TCP window that was still small.

Each trial here is a new cluster that preloads 100,000 users. The stall is the worst lateness in each direction between two nodes that are 60 ms apart, added up, for the worst such pair. A lease lasts a second.

| Design | Trials | Lost leases | Stall, ms | Preload, s |
|---|--:|--:|---|---|
| `68f5c07`: repeat after two losses, up to 144 KiB | 11 | 1 | 898 to 1,760 | 3.2 to 4.3; one unfinished after 9 s |
| Repeat until 1,000 packets in a row have arrived | 5 | 0 | 997 to 1,683 | 2.8 to 3.7 |
| Always repeat, on BBR | 4 | 0 | 682 to 842 | 2.6 to 3.3 |
| The same, even if the link seems full | 4 | 0 | 761 to 981 | 2.8 to 3.1 |
| Always repeat, on BBR, large frames too | 4 | 0 | 23 to 93 | 1.4 to 1.5 |
| Until 1,000 packets, and up to 2 MiB | 7 | 0 | 22 to 80 | 1.4 to 1.6 |
| **The same, with the two changes below** | 8 | 0 | 26 to 207 | 1.5 to 1.6 |

Lost leases are too rare to tell the rows apart, so the choice rests on the stall. Repeating always would charge clean links for ever. A proof of 1,000 packets charges them once for each connection, and once for each stray loss. Large frames are coded in interleaved blocks of 32 shards, so a byte of them costs no more than one of a 36 KiB frame.

### Ten seconds without repeats

The first full run with those changes had a p99 of 78.1 ms. Its first three seconds, and the warm-up before them, were at 135 ms or more: the repeats had stopped, as they do for a full link. Logging each stop found two false alarms.

- **BBR forgets the link in a quiet spell.** After half a minute of beacons alone, it met the returning load with about a hundred packets a second. The repeats hid that, until the queue overflowed. Now a backlog that lasts 250 ms restarts BBR, once. Seven connections overflowed in the warm-up before, and none after.
- **A brief outage looks like congestion.** Cutting one link for about 200 ms made 10 to 19% of that second's packets retransmissions. It now takes two such seconds in a row. With two cuts in 50 s, us-west's write p99 was over 100 ms in 26 seconds before both changes, and in 3 after. Both runs miss the limit, at 154 and 139 ms, since the cuts alone delay about 1% of writes.

### The result

This is `workloads/loss.json` at 110,000 operations a second, with all the changes. No run had a takeover, an election after its founding, a refusal or a wrong answer.

| Loss | Home write p99, ms: us-west | us-east | eu-west | eu-north | All writes | Reads | Server cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1% | 74.8 | 74.8 | 45.0 | 44.5 | 74.0 | **10.3** | 4.5 |
| 1% | 75.8 | 76.3 | 44.8 | 44.3 | 75.0 | 9.7 | 4.8 |
| 1% | 75.5 | 75.6 | 45.3 | 45.0 | 74.6 | 9.1 | 4.8 |
| None | 75.5 | 75.8 | 45.0 | 45.0 | 74.5 | 2.8 | 4.7 |

The first run misses the workload's 10 ms for reads. A generator makes its travellers' requests from home, over plain TCP on the lossy links, which a real traveller would not cross. That is the likely cause, but those reads were not timed apart. Travellers' write p99, which has the same flaw, was 356 to 365 ms, against 125 without loss.

### The emulated network

Emulated repeats waited on Go's timers, which are up to a millisecond late, and now use an alarm as the streams do. In four pairs of runs on two hosts of eight cores, us-west's home write p99 went from 74.8 to 74.7, 84.2 to 81.3, 75.3 to 74.2, and 77.2 to 75.3 ms. The hosts' own noise is as large as that gain.

With all the changes and a million users, the slowest region's figure was:

| Operations a second | Loss | One host | The other |
|--:|---|--:|--:|
| 22,000 | 1% | 73.4 | 71.4 |
| 110,000 | 1% | **85.1** | 74.5 |
| 110,000 | None | 78.3 | 72.3 |

In the run that missed, the nodes took five of the eight cores, and reads, which cross no link, had a p99 of 7.7 ms against 2.9 on the other host. So an emulated miss can be the host's doing.

## Limits

The table is from the pair of processes, before the changes above.

| Case | Over 15 ms |
|---|---|
| 30 KB frames, 1% loss | 0.12% |
| 180 ms round trip, 1% loss: 300 B, 10 KB | 0.03%, 0.19% |
| 3% loss: 300 B, 10 KB | 0.05%, 8.6% |
| 10 KB, 1% loss, and a link of 6 MB/s, which has no room for repeats | 88% |

- Parity is sized for 1%, and does not grow with the loss. Frames over 2 MiB are not repeated.
- On a connection that has proved lossless, the first loss costs a round trip.
- A flood still overflows the queues of some long, lossy links, mostly those of 110 ms and more. Preloading a million users dropped 330 to 680 frames, against 14 before, when it took 26 s instead of 16. That cost no lease.
- Repeats are not paced, and can make a full link worse until they stop. With the 60 ms link capped at 100 Mbit/s and the others lossy, a flood stalled it for 1.8 to 4.5 s, against 2.0 to 2.8 s on `68f5c07`. That build lost leases in one trial of eight, and so did the later ones. Only a stream of their own would keep beacons out of such a queue.
- A frame's shards leave together, so a burst of losses can take them all, and then TCP's delay applies. Only the cuts above were measured.
- After a total outage of 2.5 s (`-outage`), frames flowed again within 0.3 s for 300 B, and 0.7 s for 10 KB.
