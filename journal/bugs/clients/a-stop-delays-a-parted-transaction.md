# A stop makes the refusal of a parted transaction late

**Open.** The recorder found it: one answer in 829,887 took 2.32 s. `test/faults/clients/stop_delays_a_parted_transaction.py` shows it, and v0.8.0 does the same.

**The problem.** redis-py's cluster client sends a transaction without a `WATCH` to a node that is stopping, while an older connection has a silent `WATCH` on that partition. The refusal is right, but comes after up to 2.36 s, where 1.8 are promised.

**The cause,** by the code and those times. A stop holds such a connection's next write until the end of a round, which takes up to 1.6 s. Only then does the guard begin its wait of 0.75 s for the silent `WATCH`.

**Not tried.** If that `WATCH` is heard from meanwhile, the transaction runs, just as late. A client with a timeout of 2 s would have given up on it. A fix would count the hold against the request's time, and refuse what is left in doubt.
