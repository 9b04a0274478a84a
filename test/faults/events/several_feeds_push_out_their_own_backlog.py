"""No fault, and no write that feeds do not match. Four feeds (mail, search, warehouse, audit) match the same keys, and one client loads
75 MB of those, with a kept_log of 128 MiB. The load is held at half of the log, but delivering that backlog writes four times as much into the
same log, which pushes the rest out. With --control there is one feed."""
from lib.feeds import *

with loaded_feeds() as (c, k, confirmed, began):
    end = time.monotonic() + 70
    while min(got := lengths(k)) < confirmed and time.monotonic() < end and not c.total("feed_gaps_total"):
        time.sleep(1)
    time.sleep(2)
    replies = [k("XREADGROUP", "GROUP", "g", "worker", "COUNT", 1, "STREAMS", s, ">") for s in STREAMS]
    print(f"after {time.monotonic() - began:.0f} s the feeds have {got}; readers get", [r[:30] if isinstance(r, Error) else "the first" for r in replies], f"; {c.total('elections_total'):.0f} elections")
    sys.exit(min(got) < confirmed)
