"""Four feeds match the same keys, and a load of 75 MB ends (kept_log is 128 MiB). us-west, which is home to nothing, then dies. The streams stop
gaining entries, yet every small matching write, in every region, is refused for 40 s or more. A feed that has stood still for 8 s must hold up no write.
With --no-fault nothing is killed, which fails in some runs too. With --control there is one feed."""
from lib.feeds import *

with loaded_feeds() as (c, k, confirmed, began):
    while min(lengths(k)) < confirmed - 1300 and time.monotonic() - began < 40:
        time.sleep(0.2)
    if "--no-fault" not in sys.argv:
        c.fault("kill", "us-west")
    last, moved, still = None, 0, 0
    while still < 30:
        if (got := lengths(k)) != last:
            last, moved = got, time.monotonic()
        if (reply := k("SET", "order:{ann}", 1)) == "OK":
            break
        still = time.monotonic() - moved
        time.sleep(0.02)
    print(f"the feeds have stood at {last} for {still:.0f} s, and a small write gets: {reply}")
    if "-v" in sys.argv:
        for _ in range(4):
            print([(n["name"], re.findall(r"(?m)^homestead_feed_lag_seconds (\S{1,4})", c.get(n, "/metrics"))) for n in c.nodes()[3:]]); time.sleep(1)
    sys.exit(still > 20)
