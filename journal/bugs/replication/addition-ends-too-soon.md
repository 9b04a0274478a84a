# `regions add` ended before the region could be a home

**Found** by two models, one testing regions and one checking a record of requests. For some 4 s after the command had said to send users there, `HS.MOVE` was refused, and a new user whose tag named the region got another home.

**Cause.** The command waited for the stage `member`. The region takes its lanes from their stand-in some seconds later.

**Fix.** It waits for that too, and says so.

**Test.** `TestAnAdditionEndsOnlyOnceTheRegionOwnsItsLanes`, and `regions/first_users_are_homed_elsewhere.py`.
