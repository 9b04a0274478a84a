"""Four feeds (mail, search, warehouse, audit) that match the same keys, and a load of 75 MB of those, with a kept_log of 128 MiB.
With --control there is one feed."""
from lib.dev import *

FEEDS, CHANGES = ["mail", "search", "warehouse", "audit"][:1 if "--control" in sys.argv else 4], 7500
STREAMS = ["feed:{%s:0}" % f for f in FEEDS]


def lengths(k):
    return [until_answered(lambda: k("XLEN", stream), 60, "the trial is void") for stream in STREAMS]


@contextlib.contextmanager
def loaded_feeds():
    """Yields the cluster, a connection, the number of confirmed writes and when the load began. Each stream has the group g."""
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
        yield c, k, confirmed, began
