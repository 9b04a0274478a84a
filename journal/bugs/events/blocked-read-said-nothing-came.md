# A blocking read in a cut-off region said that nothing came

**Found by** two models, testing clients and handovers.

**It showed as** nil from `BLPOP` and `XREAD BLOCK`, 9 s after another region had confirmed an element. A waiter with no timeout was never told of the cut.

**Cause.** A line took a refused read for an empty key, and the timeout gave nil whatever had become of the reads.

**Fix.** At its timeout a waiter reads once more, without lingering, and gets that read's refusal. Once all of a line's reads have been refused for 5 s, so are its waiters.

**Cost.** One local read for each timeout. Under a fault, the reply comes up to 1.7 s after the timeout. A leader of v0.7.0 lets that read linger, so amid an upgrade a nil can be 1.3 s late.

**Turned down.** Noting when the line last had an answer is not enough. A read lingers for 1.3 s on a copy that may be 1.2 s old, which together pass the bound.

**Tests.** `TestAWaitThatCannotReadDoesNotSayThatNothingCame`, `TestAWaitWithoutATimeoutIsRefusedInTheEnd`, `clients/cut_off_blocking_read_says_nothing_came.py` and `handover/blocked_read_in_a_cut_off_region_says_nil.py`.
