# go-redis with a timeout of 2 s ran a pipeline four times

**Found by** a model, comparing the manual with the code. The manual allowed read timeouts of 2 s, and 300,000 credits were then paid up to four times. Valkey ran them once, in 0.8 s.

**Cause.** The cutoff gave a go-redis batch 3 s to start, which fits only the default of 5 s. Nothing on the wire shows a client's timeout.

**Fix.** Every request is [answered within 1.8 s of its arrival](../../decisions/no-cause-to-resend.md), unless its client is known to wait.

**Tests.** `TestOnlyAClientThatIsKnownToWaitIsSlowedPastTheDeadline`, `TestTheWaitInALongPipelineCountsAgainstItsCalls`, `TestAScanExcusesNothingBehindIt`, `TestARoundIsSentAgainOnlyWhileItsClientWaits` and `clients/short_timeout_repeats_a_pipeline.py`.
