# An emulated network left datagrams unread for half an hour

**How it showed.** `TestRepeatsOvertakeAStalledStream` failed with `no frame arrived`, in about one run of four under the race detector on busy cores.

**Cause.** On an emulated link, the UDP socket may lie unread for half of the link's delay. The test sets that delay to an hour for an instant. A datagram that came in that instant muted the socket for half an hour. Real networks never mute it.

**A wrong guess** was that the test took a late count of repeats for noticed loss. Waiting for the loss detector itself changed nothing.

**Fix.** The socket lies unread for at most 50 ms, which is above what the workloads' links ask for. The test is unchanged, and then passed 200 runs of 200.
