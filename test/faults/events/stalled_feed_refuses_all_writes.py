"""Four feeds match the same keys, and a load of 75 MB ends (kept_log is 128 MiB). us-west, which is home to nothing, then dies. The streams stop
gaining entries, yet every small matching write, in every region, is refused for 40 s or more. A feed that has stood still for 8 s must hold up no write.
With --no-fault nothing is killed, which fails in some runs too. With --control there is one feed."""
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
    while min(ask("XLEN", s) for s in STREAMS) < confirmed - 1300 and time.monotonic() - began < 40:
        time.sleep(0.2)
    if "--no-fault" not in sys.argv:
        c.fault("kill", "us-west")
    last, moved, still = None, 0, 0
    while still < 30:
        if (lengths := [ask("XLEN", s) for s in STREAMS]) != last:
            last, moved = lengths, time.monotonic()
        if (reply := k("SET", "order:{ann}", 1)) == "OK":
            break
        still = time.monotonic() - moved
        time.sleep(0.02)
    print(f"the feeds have stood at {last} for {still:.0f} s, and a small write gets: {reply}")
    if "-v" in sys.argv:
        for _ in range(4):
            print([(n["name"], re.findall(r"(?m)^homestead_feed_lag_seconds (\S{1,4})", c.get(n, "/metrics"))) for n in c.nodes()[3:]]); time.sleep(1)
    sys.exit(still > 20)
