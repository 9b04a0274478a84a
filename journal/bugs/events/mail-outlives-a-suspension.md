# A turn could take calls that had waited through a suspension

**Found by** a model, reading the change to [a reactor for each core](../../decisions/reactors.md). No release had the fault, and no run showed it.

**The rule.** A call's deadline is on its receiver's monotonic clock, which stands still while the machine is suspended. So a leader that notices a leap [changes its serving term](../../decisions/clocks.md#suspension), and hands back the calls that were waiting. That works only if the clocks are checked between a call's arrival and its run.

**Cause.** With one reactor, mail arrived only between turns, and each turn began with the check. Now other threads leave mail at any time, and a shard takes it just before its run. If the machine was suspended amid a turn, the first reactor could read the sockets before the rest of that turn went on. A write that its client had long given up on could then run, after that client's later ones. Reads and leases were safe, as they check the clocks for themselves.

The simulation could not find it, because its machines are suspended only between turns.

| Option | Against it |
|---|---|
| Take all mail at the start of a turn, before the check | Mail that comes during a turn costs its shard a second run. |
| **Check after each shard has taken its mail** | One more reading of the clocks for each run. |

**Test.** `TestMailFromAfterALeapWaitsForTheNextEra`.
