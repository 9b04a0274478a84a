# Status for troubles that leave every node ready

**The problem.** Going down the runbook on a real cluster, status said `healthy`, and nothing else, for a node with a slow disk or a CPU quota, for overload, and for a link too slow for a value. For damage, an even dispute, a missing volume, a refused file and a failing backup it named the cause, but advised only to wait.

**The choice.** A node now reports the slowness by which it would hand its leads over, and the limits at which its clients were refused in the last five seconds. Counters since the start would show an overload that is long over. None of these makes the cluster unhealthy, as scripts wait for that between restarts, and a busy machine would stall them.

Their advice comes after that for faults. It is left out while status offers an order that can lose data: with eight regions, one more line of advice pushed the outage's own cause off the screen.

**A wrong guess.** Requests that take too long first had the advice to run `top`. That samples one call in 128, and never showed a user whose ten scripts a second kept a core busy. They now point to `SLOWLOG`, which does.

**The rest of the runbook.** A model's tests of its last rows found three more faults. Status said nothing of a node that turned connections away. It told an operator to start a node that exits at once, and nothing else. And a send that waited for a key of the wrong type named neither the key nor the remedy. A late feed needed no advice of its own, as its cause, an outage or a full disk, already has some. The tests are `TestTheAdviceEndsTroublesWithFilesClocksAndEvents` and the end of `TestIdleConnectionsLeaveFilesForTheStore`.

No process can have a wall clock of its own, so that test adds an hour to what one node reads. A node that lacks a route has no test on real processes.
