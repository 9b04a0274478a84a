# A large write that overtook a small one stalled its channel

**Found by** the independent checker. With one region's outgoing links cut, writes elsewhere were disturbed for 4.5 to 5.3 s, in four runs of four.

**Wrong guesses.** The takeover was not slow: it took 1.4 s. Many refusals said that the disk was not read in time, but that was only what those calls were waiting for as their time ran out. They had reached their home some 1.4 s late, each time from one region.

**Cause.** A home ran a channel's writes only in sequence, and dropped any that came early. A large write takes another connection than small ones, so it can overtake them, most easily in the burst of retries after a takeover. The home then dropped it, and all that followed. Its sender allows a large write 1.5 s before it sends anything again, which is nearly all of a call's time. No packet need be lost for that.

| Option | Against it |
|---|---|
| Send again sooner | It doubles the bytes on a link that is only slow. |
| The home reports the gap | A new message and a round trip, and the repeats can overtake each other again. |
| **The home holds early requests** | About 4 MiB at most for each region and cell that it leads, for 1.8 s. |

A held request goes through every check again when its turn comes, so it is like one that the network delayed. A region's held requests are dropped when its serving term changes.

The checker's seed then passed, with writes disturbed for 2.6 s. The overtaking itself was shown in the simulation, and not traced in the real run.

**Test.** `TestALargeWriteThatOvertakesAnotherHoldsNoneUp`.
