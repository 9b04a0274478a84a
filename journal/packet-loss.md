# Packet loss between regions

**Decision.** TCP carries every frame. While a connection between regions is losing packets, its Control and Calls frames are also sent over UDP, cut into Reed-Solomon shards, and the receiver takes whichever copy is first. Those connections use CUBIC until they lose packets, and BBR while they do.

## The problem

A write may take one round trip and 15 ms. TCP needs more than another round trip to replace a lost packet, and holds back everything behind it. So 1% loss delays far more than 1% of frames: 22% of small ones, and 82% of large ones.

## Method

`go run ./internal/transport/lossbench`, as root. Two processes in network namespaces each send 400 frames a second over TLS, at random times, for 60 s after a warm-up of 20 s. A relay delays each IP packet, at an MTU of 1,500 without offloads, and nftables drops packets independently. The round trip is 60 ms unless stated.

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

## Limits

| Case | Over 15 ms |
|---|---|
| 30 KB frames, 1% loss | 0.12% |
| 180 ms round trip, 1% loss: 300 B, 10 KB | 0.03%, 0.19% |
| 3% loss: 300 B, 10 KB | 0.05%, 8.6% |
| 10 KB, 1% loss, and a link of 6 MB/s, which has no room for repeats | 88% |

- Parity is sized for 1%, and does not grow with the loss. Frames over 144 KiB are not repeated.
- Repeats start after the second loss in 20 s, so the first two cost a round trip each. A connection that opens straight into 4 MB/s at 180 ms needed more than 5 s to settle.
- A frame's shards leave together, so a burst of losses can take them all, and then TCP's delay applies. Bursts were not measured.
- After a total outage of 2.5 s (`-outage`), frames flowed again within 0.3 s for 300 B, and 0.7 s for 10 KB.
