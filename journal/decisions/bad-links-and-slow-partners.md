# Bad links, slow partners, and a write's tail

## A lossy link was worse than a cut one

With 25% of packets lost between us-west and us-east, twelve nodes at 140,000 operations a second refused 0.4% of writes, left 2,104 attempts unknown, and had a read p99 of 1,660 ms. That went on for seconds after the loss had ended. Cutting the link refused nothing.

One packet in 256 is then lost four times in a row, and holds its connection up for 2 s. The connection for entries and calls is therefore nearly always stuck. The one for beacons carries few packets and mostly works, and any letter counted as proof of the link.

| Way to notice | Verdict |
|---|---|
| The sender times acknowledgements. | It cannot tell the link from a partner with slow disks, for which a relay only adds 140 ms. Not built. |
| The transport reports retransmissions. | It needs two seconds to be sure, and a call has 1.7. It also misses a connection that is stuck for another reason, and the simulation has no transport. Not built. |
| **Letters are numbered, and a beacon names the last.** The receiver sees a letter trail its beacon. | Kept. It compares two connections of one link, so it blames nothing else. |

The script in the simulation then showed three things that I had not thought of.

- **Leads went round in circles.** Each gap in the beacons made some other member seem to reach more regions: nine handovers in 10 s. A link that is known to stall now starts no search for a better leader.
- **With little traffic, a stall could go unnoticed for 4 s.** Each gap in the beacons looked like a cut, after which missing letters have to be forgiven. A beacon that is itself 250 ms later than its predecessor now counts too. A paused node would find that of every link, so a node judges none for a second after a late tick of its own.
- **A stall outlasted the 5 s for which the link was avoided.** Silence now prolongs that time.

Of 30 seeds with 12 s of such loss, three had a failed write before the last change, and one after. There a leader handed over in the first second, just as the stall was found, and a forwarded write ended as unknown.

On real processes, with the loss emulated, the same load had no refusal and no unknown attempt in five runs. Three were in a row on a quiet machine, with write p99s of 172, 166 and 165 ms, and read p99s of 7. Their worst seconds had read p99s of 168, 332 and 10 ms. Nothing here was tried on real TCP.

Avoiding a link is only a preference, so no promise depends on it. A false alarm costs the two regions 5 s of their second partners' round trips.

An old script, on links of 20 kB/s, failed after this change by 0.9 s in 30. It had passed by as little. Half of such a link went to probes, since each gap in their answers tripled them. All witnesses are now probed at most once a second while a region has been answering.

## A slow partner was worse than a dead one

With 100 ms syncs in all of us-east, us-west's writes took up to 209 ms in the simulation, and a dead us-east costs 135. The next region was asked only while a batch was overdue, and each acknowledgement ended that.

To keep asking after every late batch would add rounds in just the overload that makes all batches late. So the next region stays in use only if it has confirmed an entry *first*, and then for 5 s. Writes now take under 140 ms. I had thought that under overload it never does, [which was wrong](cost-of-a-frame.md#overload-multiplied-the-frames).

## The tail on machines that stall

A write crosses six processes. To see which of them matter, the simulation paused each node for 6 ms on average, every 150 ms, both exponentially distributed. One shard took 330 writes a second in each of us-west and us-east, for 12 s, with one seed.

| | Write p99, ms: us-west | us-east | Syncs a second, each node |
|---|--:|--:|--:|
| No pauses | 65.5 | 67.0 | 139 |
| Only followers pause | 65.8 | 67.1 | 141 |
| Only leaders pause | 83.8 | 81.8 | 135 |
| **All pause** | 83.0 | 82.0 | 141 |
| and no commit is hedged | 84.2 | 84.8 | 135 |
| and both followers get every entry at once | 83.4 | 82.6 | 190 |
| and the second region gets every entry at once | 81.9 | 79.0 | 204 |

I had expected each of the six to add its share. But followers are hedged already, and add nothing. **The whole tail is the two leaders'**, each of which a write meets twice.

- Sending to both followers gains nothing, for a third more syncs.
- A second region hedges the partner's leader, but only where it is near. It gains us-east 3 ms for 45% more syncs, and us-west's is 130 ms away. So that hedge stays one that has to earn its place.
- Shipping to a second member of the partner cannot help, as only its leader can give an entry a place in the log.
- The partner's follower could answer the home itself, and spare one of the four meetings. But only the partner's leader, under its lease, may conclude that an entry is final: [the other forms lose writes](early-shipping.md).

What is left is to keep leads off the machines that stall.
