# A pop at its timeout took the job and ended in `UNKNOWN`

**Found by** a model, testing clients. While a region's replicas were down, workers that looped on `BLPOP queue 2` through its gateway lost a third of their jobs. No release had it.

**Cause.** [An earlier fix](short-pop-outlasts-its-timeout.md) charged a last attempt with the time since the timeout. Through another region, a write's reply is held for 1.2 s of its 1.7 s. So one that had used over 0.3 s ran, and could not be answered.

**Fix.** A last pop starts within 0.1 s of the timeout and has a whole deadline, or is refused.

One or two jobs in a hundred were still lost, for an older cause. A route that had been idle for 0.3 s sent the pop to the nearest region just as its trust in that ran out. It still trusted a farther one, so it turned there at once, and gave the pop up as unanswered. Another region's silence now counts only from when it was sent a call.

**What failed.** A model then showed that a short wait for a distant home was refused with no fault, as its first attempt alone ends over 0.1 s late. A wait that began under 1.5 s ago now gives nil in place of that refusal. Its script is `clients/short_pop_is_refused_with_no_fault.py`.

**Turned down.** The router could keep back any write that has less time left than that hold. But a new local leader ends the hold at once, so it would fail writes that now outlive a slow election.

**Cost.** If an element comes just before the timeout, and the node takes over 0.1 s to see that, the wait ends in `TRYAGAIN` and the element stays. It gives nil instead if any of its pops [has found nothing within 1.5 s](shuffled-queues.md).

**Tests.** `TestALastPopHasAWholeDeadlineOrDoesNotStart`, `TestAnotherRegionIsNotTakenForSilentBeforeItCouldAnswer` and `clients/pop_at_its_timeout_loses_the_job.py`.
