"""A shop draws a raffle's winner twelve times, with SRANDMEMBER on a set of 1,000. Between the draws other users write.

Twelve fair draws give at least nine winners, all but always. No fault is injected. --control has a set of 100."""
from lib.real import *

KEY, MEMBERS = "raffle:{west/shop}", 100 if "--control" in sys.argv else 1000

with real(regions=("west", "east"), shards=1) as c:
    conn = c.conn("west-1")
    need(conn("SADD", KEY, *range(MEMBERS)) == MEMBERS, "no set")
    winners = []
    for draw in range(12):
        conn.load(("SET", "photo:{west/u%d}" % (i % 500), os.urandom(10000).hex()) for i in range(3000))
        winners.append(until_answered(lambda: conn("SRANDMEMBER", KEY), 10, "no draw"))
    print(f"{len(set(winners))} different winners: {winners}")
    sys.exit(len(set(winners)) < 9)
