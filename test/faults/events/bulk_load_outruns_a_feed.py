"""No fault. One client loads 150 MB of keys that a feed of one stream matches, with a kept_log of 64 MiB. Nothing slows it to the
relay's speed, so the logs move on and the feed loses most of the changes. With --control the client keeps to 1.5 MB/s."""
from lib.dev import *

STREAM, CHANGES = "feed:{f:0}", 15_000
with cluster("--memory", "256MiB", "--shards", "1") as c:
    c.restart(kept_log="64MiB")
    k, values = c.conn("eu-north"), [noise(10_000) for _ in range(300)]
    ask = lambda *words: until_answered(lambda: k(*words), 60, "the trial is void")
    ask("HS.FEED", "CREATE", "f", "MATCH", "order:*", "STREAMS", 1), ask("HS.MOVE", STREAM, "eu-north")
    ask("XGROUP", "CREATE", STREAM, "mail", 0)
    began = time.monotonic()
    for _ in range(CHANGES // 300):
        k.load(("SET", "order:{u%d}" % i, value) for i, value in enumerate(values))
        time.sleep(2 * ("--control" in sys.argv))
    print(f"loaded in {time.monotonic() - began:.0f} s")
    end = time.monotonic() + 60
    while (length := ask("XLEN", STREAM)) < CHANGES and time.monotonic() < end:
        time.sleep(1)
    reply = k("XREADGROUP", "GROUP", "mail", "worker", "COUNT", 1, "STREAMS", STREAM, ">")
    print(f"the feed has {length} of {CHANGES} changes; a reader gets", reply[:40] if isinstance(reply, Error) else "the first")
    sys.exit(length < CHANGES or isinstance(reply, Error))
