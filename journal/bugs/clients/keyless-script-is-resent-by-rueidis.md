# A refused `EVAL_RO` without keys could be sent again out of order

**Found by** reading.

**Cause.** rueidis sends a read again after any error that starts with `TRYAGAIN`, once the rest of its pipeline has run. So its refused reads get `UNKNOWN`. But a script that declares no key is first run to find its partition, and the two refusals of that step did not go by the rule: that its time is up, and that another long script is being located.

**Fix.** Any refusal that a read's own execution returns goes through one function, which `DBSIZE` and oversized requests now share. A script that may write still gets `TRYAGAIN`, which rueidis leaves to its caller.

**Tests.** `TestRueidisGetsUnknownForARefusedKeylessRead`, and `clients/rueidis_resends_a_keyless_read.py`, which v0.8.0 fails.
