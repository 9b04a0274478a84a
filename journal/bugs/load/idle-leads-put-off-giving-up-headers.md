# Idle leads that move put off giving up a header (open)

**How it shows.** `TestExpensiveWriteAfterAMove` failed in one of three whole runs. It waited 90 s for an empty partition to give up its header. No answer was wrong.

**Likely cause,** from the log and the code, and not yet reproduced. The shard was idle, but its home's lead moved three times. The last move was for stalls alone, of 6% against 0. Its leaders lasted 12, 45, 25 and 10 s. A leader gives a header up only after 30 s without a use, as far as it remembers. Its walk over the headers then rests for up to 30 s, and the longer the busier the host is. So one tenure may need a minute.

**Not tried.** A lead that serves nothing gains nothing by leaving a machine that stalls, so it could stay. Or the walk could come back to a header as soon as that is due.

**Test.** None fails every time yet.
