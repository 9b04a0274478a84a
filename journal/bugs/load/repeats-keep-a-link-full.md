# Repeats over UDP kept a link full

**Found by** a model, testing real TCP over a link of 10 Mbit/s with a deep queue. At a loss of one packet in 1,000, repeats took 58% of it for good, and writes fell by a third.

**Cause.** A link counted as full only if it lost a tenth of its packets, or the socket's queue overflowed. The lane's window slows the writers before either happens.

**Fix.** It also counts as full once the connection's round trip has been 60 ms above its least for a second. Repeats now take 7 to 8% of that link, and 95% of the writes that were due are made.

**Cost.** They are tried again every 10 s while the loss lasts, which raises the 99th percentile there to 380 ms. A route that grows 60 ms longer has no repeats until the kernel forgets its least round trip, in five minutes.

**Test.** `TestRepeatsStopOnALinkWhoseQueueStaysLong`, in `transport`.
