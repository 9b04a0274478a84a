# A copy over a lossy link is slow

**Open. Found by** a model, checking a record of clients' requests under faults. Over links of 3 MB/s that lose 1% of their packets, a region was still copying after two minutes, a shard at a time.

**Likely cause.** A lost packet holds up all that follow it for over a round trip. The receiver's window covers one round trip and 10 ms, so the link idles meanwhile. Nor does the link seem to have room, so the steward adds no second copy. This is the share of such a link that the window takes, against a model of TCP without congestion control. We did not repeat the run on real processes.

| Round trip | No loss | 0.1% | 1% |
|--:|--:|--:|--:|
| 30 ms | 100% | 95% | 92% |
| 110 ms | 99% | 82% | 60% |
| 180 ms | 98% | 76% | 49% |

**Why it stays.** It is no slip, but the price of [pacing by delay](../../decisions/copies.md#pacing). A window that rode out a loss would be over twice as large, and would queue a whole round trip in front of writes whenever none was lost. Nothing is lost or answered wrongly meanwhile.

**Test.** `TestACopyFillsALinkThatLosesPackets`, in `flow`, which is expected to fail.
