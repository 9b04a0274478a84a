# `NOMOVE` missed the reads behind it

**Found by** a model, testing a request's path.

**It showed as** 9 of 30 idle users moving to a job's region, though its pipeline began with `HS.CLIENT NOMOVE ON`.

**Cause.** A batch's keys were looked up before any of its requests ran, with the settings of that time. A lookup counts as a visit, and did so even for a user who may not read the key.

**Fix.** A batch ends at any command of the connection's own. A key that the user may not read is not looked up.

**Cost.** Transactions and greetings make shorter batches.

**Tests.** `TestASettingHoldsForTheReadsBehindIt`, `TestAReadThatIsNotAllowedIsNoVisit` and `threads/pipelined_nomove_moves_homes.py`.
