# Clocks that all stop, or are wrong together

**Open.** Both were known when [the clocks](clocks.md) were designed.

| How it shows | Cause | Test, which is expected to fail |
|---|---|---|
| A leader's machine is suspended with all its clocks stopped. As it resumes, a bounded read misses a write that was confirmed 10 s before. | No clock has leapt, so its lease seems to run. | `TestClocksThatAllStoodStillServeNoOldRead` |
| Two of a region's three clocks are 2 hours fast, and a key with an hour to live is gone. At 50 hours a `ONCE` write runs twice. | The date is the median of three clocks. | `TestTwoWrongClocksExpireNothingEarly` |
