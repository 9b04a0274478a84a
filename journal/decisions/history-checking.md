# Making long histories checkable

## The problem

Checking linearizability is a search, and every write with an unknown outcome stays open to the end of the history and widens it. A half-hour run under faults has many. A failure must also be cut down to a few lines, which takes dozens of further checks.

## The choice

Clients append unique ids to a string, and a final audit reads it back, so the order of the writes is observed instead of searched for. An unknown write is either in that order or dropped. Porcupine then only has to fit the order to real time, and place the failed guards.

To shrink a failure by deleting operations, every subset of a legal history must be legal. So the model lets the journal's length jump over writes that are not listed.

| Model | Result on synthetic histories of 3,000 operations, about a dozen overlapping |
|---|---|
| Jumps allowed, any order tried | The unit tests did not finish in 100 s |
| Jumps allowed, but writes and reads wait their turn in the known order | 8.2 ms for all checkers together (`BenchmarkCheck`, one core of a shared Xeon) |

The wrong guess was that knowing each write's position is enough. With jumps, taking a later write too early is legal when it happens, and the search learns otherwise only after trying the orders of everything else that is open. The first model was never committed; it is today's `linearizable` without `turn`.

Registers with no audit were not built. They cannot show a lost write that was overwritten, or one that ran twice.

## The cost

Only `APPEND`, `GETRANGE`, `INCR` and guards are exercised under faults, and a history without its audit cannot be checked.
