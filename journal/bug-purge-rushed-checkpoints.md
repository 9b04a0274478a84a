# A purge of the log made checkpoints overdue

A checkpoint speeds up as its oldest entry goes from the middle of `kept_log` to its end. That was measured from the point before which replicas must begin to save. But after an erasure, a purge moves that point to the newest segment. Each replica whose unsaved writes spanned half of `kept_log` then stopped resting altogether, and the others rested less. All of a node's replicas save at that moment, so the log's syncs would have queued behind them.

Reading the code found this, and its cost was not measured. The middle is now passed on by itself. A purge still begins the checkpoints, and they keep their usual pace.
