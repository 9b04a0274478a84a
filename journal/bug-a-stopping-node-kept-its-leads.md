# A stopping node kept its leads

A leader [puts optional handovers off](leads-that-flap.md#a-handover-that-slowed-a-takeover) for up to 2 s after another region falls silent. That rule shared a flag with an older one, by which even a node that is told to stop first finishes a takeover of its own. So a stopping node now waited for other regions' takeovers too, and for those that could never come. Reading the flag's uses showed it. No release had it.

A node allows its handovers one second. It then closes its port, and may exit half a second later. In the simulation, with the order 250 ms after the failure, the handover took 1.0 s with one region down, and 1.8 s with two. So a node could exit as the leader, which costs an election and leaves its calls `UNKNOWN`.

| Option | Verdict |
|---|---|
| Allow a stop 2 s more | It would spare the takeover, but lengthen a stop beyond what operators have allowed for. |
| **Two flags, so that a stop waits only for the cell's own takeover** | As in v0.6.0. Such a stop may delay another region's takeover by a lease, as an election does. |

`TestALeaderThatIsToldToStopAwaitsNoOtherRegionsTakeover` fails without the fix.
