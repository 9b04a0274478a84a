# Asking for consent before the lease ends

## The problem

A dead region's users should write again within 1.5 s. That took 1.44 to 1.53 s for eu-north, and 1.95 on rented machines.

A takeover waits for the lease, a second. It then made two round trips to the farthest region of its quorum: one to ask whether the others had lost the owner too, and one to have them seal. The first often failed and was repeated, as a far region hears the owner's last beacon later. Only the second bears on safety.

## Options

| Option | Verdict |
|---|---|
| A shorter lease | It must outlast an election in the owner's cell. |
| No canvass | A region that alone has lost the owner would depose it. |
| **Canvass in the lease's last 200 ms** | A region that hears the owner has 850 ms of its grant left, and still refuses. |

The canvass had also spared an owner that came back 70 to 180 ms late. So the seal now waits 50 ms beyond the lease. Promises wait for every grant to end, as before.

## In the simulation

Seconds until a dead region's users could write, one seed each:

| Lost | Before | After |
|---|--:|--:|
| us-west | 1.39 | 1.32 |
| us-east | 1.65 | 1.51 |
| eu-west | 1.60 | 1.43 |
| eu-north | 1.43 | 1.33 |

The floor is the lease, a way to the farthest region and back, and two round trips to the partner: the opening and the write. The new owner could order writes behind its opening, as it does [after a handover](handovers.md#writes-at-once-a-second-time). But it has no lease until that same round trip has ended.
