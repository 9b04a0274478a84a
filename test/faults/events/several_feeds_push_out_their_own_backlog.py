"""No fault, and no write that feeds do not match. Four feeds (mail, search, warehouse, audit) match the same keys, and one client loads
75 MB of those, with a kept_log of 128 MiB. The load is held at half of the log, but delivering that backlog writes four times as much into the
same log, which pushes the rest out. With --control there is one feed."""
from lib.dev import *

FEEDS, CHANGES = ["mail", "search", "warehouse", "audit"][:1 if "--control" in sys.argv else 4], 7500
STREAMS = ["feed:{%s:0}" % f for f in FEEDS]
with cluster("--memory", "256MiB", "--shards", "1") as c:
    c.restart(kept_log="128MiB")
    k, values = c.conn("eu-north"), [noise(10_000) for _ in range(300)]
    k.sock.settimeout(60)
    ask = lambda *words: until_answered(lambda: k(*words), 60, "the trial is void")
    for feed, stream in zip(FEEDS, STREAMS):
        ask("HS.FEED", "CREATE", feed, "MATCH", "order:*", "STREAMS", 1), ask("HS.MOVE", stream, "eu-north")
        ask("XGROUP", "CREATE", stream, "g", 0)
    began, confirmed = time.monotonic(), 0
    while confirmed < CHANGES:
        confirmed += k.pipeline([("SET", "order:{u%d}" % i, value) for i, value in enumerate(values)]).count("OK")
    print(f"{confirmed} writes confirmed in {time.monotonic() - began:.0f} s", flush=True)
    end = time.monotonic() + 70
    while min(lengths := [ask("XLEN", s) for s in STREAMS]) < confirmed and time.monotonic() < end and not c.total("feed_gaps_total"):
        time.sleep(1)
    time.sleep(2)
    replies = [k("XREADGROUP", "GROUP", "g", "worker", "COUNT", 1, "STREAMS", s, ">") for s in STREAMS]
    print(f"after {time.monotonic() - began:.0f} s the feeds have {lengths}; readers get", [r[:30] if isinstance(r, Error) else "the first" for r in replies], f"; {c.total('elections_total'):.0f} elections")
    sys.exit(min(lengths) < confirmed)
