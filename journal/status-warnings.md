# Status for troubles that leave every node ready

**The problem.** Going down the runbook on a real cluster, status said `healthy`, and nothing else, for a node with a slow disk or a CPU quota, for overload, and for a link too slow for a value. For damage, an even dispute, a missing volume, a refused file and a failing backup it named the cause, but advised only to wait.

**The choice.** A node now reports the slowness by which it would hand its leads over, and the limits at which its clients were refused in the last five seconds. Counters since the start would show an overload that is long over. None of these makes the cluster unhealthy, as scripts wait for that between restarts, and a busy machine would stall them.

Their advice comes after that for faults. It is left out while status offers an order that can lose data: with eight regions, one more line of advice pushed the outage's own cause off the screen.

**A wrong guess.** Requests that take too long first had the advice to run `top`. That samples one call in 128, and never showed a user whose ten scripts a second kept a core busy. They now point to `SLOWLOG`, which does.

A wrong clock and a node that lacks a route have no test on real processes.
