"""A script that declares no key works for 1.1 s, within its limit, before it writes. Its answer should come within 1.8 s. It takes 2.2,
as the run that finds its partition does not count towards the deadline. With --control it declares its key."""
from lib.real import *

SCRIPT = "local t = os.clock() while os.clock() - t < 1.1 do end return redis.call('INCR', 'n')"
with real(regions=("west", "east"), shards=1) as c:
    k = c.conn("west-1")
    until_answered(lambda: k("SET", "n", 0), 30, "the trial is void")
    answers = [timed_ms(lambda: k("EVAL", SCRIPT, *((1, "n") if "--control" in sys.argv else (0,)))) for _ in range(4)]
    print(*(f"{ms:.0f} ms: {reply}" for reply, ms in answers), sep="\n")
    sys.exit(min(ms for _, ms in answers) > 2000)
