# A worker's pipeline was cut off behind slow readers, and its popped jobs were gone

**Found by** a model, testing [the budget for replies](../clients/reading-client-cut-off.md) on real processes. No fault is needed.

**It showed** when three clients read large pipelines at 200 kB/s, and so spent the node's budget. A worker that sent its whole pipeline before reading was reset after 41 s, with 427 jobs popped and none received.

**Cause.** The worker waited in the line for the budget, stuck in sending, and so could not read. That time was excused only while the line moved, and a slow reader stayed its first for minutes.

**Fix.** A connection that has written is never timed while it waits in line. For the others, the line also counts as moving while its first reads.

Excusing everyone in line was rejected: a crowd of clients that pipeline reads and never take them would then be closed a few at a time, each after its own 30 s.

**Cost.** That is now so for such clients if they have written. Until they are gone, large requests are refused and pipelines wait.

**A second round.** A connection that had only ever read was still closed behind a first that read nothing, although it was itself stuck in sending. It is now excused while 16 KiB of its input wait in the socket. One that has sent everything could read, and is timed as before. So a crowd that never reads is cleared in turn if its pipelines are long, and at once if they are short.

**Tests.** `internal/redis/server/line_test.go`.
