# Stalled subscribers got healthy ones closed

Twenty subscribers at one node stopped reading amid messages of 1 MB. Seven were closed. Afterwards a subscriber there that did read was closed after 2,284 of 40,000 small messages, while one at a gateway got them all.

A subscriber could have 32 MiB unread until half of the node's buffers were in use, and 32 KiB from then on. The stalled ones filled that half and stayed at its edge. So whoever next got over 32 KiB at once was closed, and one answer from a shard has up to 256 KiB.

The first fix made the limit what was left of that half. With N stalled subscribers the first was then closed when each held 1/(N+1) of it, and only that much stayed free. So beside a thousand of them, a burst still closed a healthy one.

Closing the subscriber with the most unread would not help, as that may be the one that has just got a burst. Now a full half closes those that have been behind for longest, until the rest hold three eighths of the buffers. That looks at every subscriber, but only while the half is full, and at most every 10 ms. Each one's own limit is half of what is left of all the buffers.

`TestStalledSubscribersAreClosedBeforeOneThatReads` failed in 5 runs of 5 before the first change, and `TestABurstClosesNoReaderBesideManyStalledSubscribers` in 2 of 3 before the second.
