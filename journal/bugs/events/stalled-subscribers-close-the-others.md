# Stalled subscribers got healthy ones closed

Twenty subscribers at one node stopped reading amid messages of 1 MB. Seven were closed. Afterwards a subscriber there that did read was closed after 2,284 of 40,000 small messages, while one at a gateway got them all.

A subscriber could have 32 MiB unread until half of the node's buffers were in use, and 32 KiB from then on. The stalled ones filled that half and stayed at its edge. So whoever next got over 32 KiB at once was closed, and one answer from a shard has up to 256 KiB.

The limit is now what is left of that half, between the same bounds. With N stalled subscribers the first is closed when each holds 1/(N+1) of it, and about that much stays free for the others. With over a thousand that stall at once, or requests that take half the buffers themselves, the limit still falls to about 32 KiB.

Closing the subscriber with the most unread would be exact, but needs a list of them all by size on the path of every message.

`TestStalledSubscribersAreClosedBeforeOneThatReads` failed in 5 runs of 5 before the change.
