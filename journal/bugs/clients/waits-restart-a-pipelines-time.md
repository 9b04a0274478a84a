# Commands that run alone restarted a pipeline's time

## What happened

A go-redis pipeline on the defaults had 300 credits, each followed by a `BLPOP` whose list had elements. It took no fault. The pipeline timed out four times in 20 s, and the first user's balance was 4. With `DBSIZE` in place of `BLPOP` it did the same. Valkey runs either once, in under 0.1 s.

It was found by reading who may move a backlog's dates, and then shown by `clients/pipeline_of_waits_runs_again.py`.

## Cause

These commands run alone, so each costs a round trip between regions. Each waited through a helper that also let the requests behind it count as arriving at its end. That is right for a wait that the client has asked for. But the helper served every slow step: a blocking command's first attempt, `DBSIZE`, `INFO`, `AUTH`, and the search for the partition of a script that declares no keys. So no request ever seemed a second old, and [the deadline](../../decisions/no-cause-to-resend.md) never came. `DBSIZE` also began its own time only after the calls before it.

## Fix

No wait restarts the time by itself any more. Three callers do so in plain sight: a command that has really blocked, `HS.ADMIN`, and a sign-in on a connection that has written nothing. `DBSIZE` and such a script are refused once they are late, as `SCAN` is.

The same pipelines now end after 1.0 s, with the rest refused and each balance at 1. The gates are `TestACommandThatRunsAloneExcusesNothingBehindIt` and `TestACountHasOnlyWhatIsLeftOfItsTime`.

Counting only the time spent blocked was turned down. A client that waits for an hour makes many attempts in vain, and their sum would get it refused.
