"""A bulk load leaves a feed some seconds behind. The node that relays it loses its disk, is rebuilt, and gets its lead back. Its log
does not go back far enough, and the eleven replicas whose logs do deliver only one batch every few seconds. The feed stands still for
many minutes on a healthy cluster. With --region all of us-east is wiped. With --gap, other writes go on at about 1 MB/s until the logs
outgrow a kept_log of 128 MiB, and the feed loses the changes. With --control the node restarts with its disk."""
from lib.dev import *

STREAM, CHANGES, GAP = "feed:{f:0}", 6000, "--gap" in sys.argv
with cluster("--memory", "256MiB", "--shards", "1") as c:
    if GAP:
        c.restart(kept_log="128MiB")
        time.sleep(10)
    k = c.conn("eu-north")
    k.sock.settimeout(60)
    ask = lambda *words: until_answered(lambda: k(*words), 30, "the trial is void")
    ask("HS.FEED", "CREATE", "f", "MATCH", "order:*", "STREAMS", 1), ask("HS.MOVE", STREAM, "eu-north")
    port = c.conn("us-east").layout()[0][2][1]
    victim = "us-east" if "--region" in sys.argv else next(n["name"] for n in c.nodes("us-east") if n["addr"].endswith(f":{port}"))
    k.load((("SET", "order:{u%d}" % (i % 500), str(i).ljust(10_000)) for i in range(CHANGES)), 300)
    first = ask("XRANGE", STREAM, "-", "+", "COUNT", 1)[0][0]
    c.fault("kill" if "--control" in sys.argv else "wipe", victim), c.fault("start", victim)
    began, shown, gap = time.monotonic(), -10, False
    while (length := ask("XLEN", STREAM)) < CHANGES and (t := time.monotonic() - began) < (240 if GAP else 120) and not gap:
        if t >= shown + 10:
            print(f"{t:3.0f} s: {length} of {CHANGES} changes", flush=True)
            shown = t
        if GAP and t > 20:
            k.load(("SET", "other:{o%d}" % i, noise(10_000)) for i in range(100))
        time.sleep(0.8)
        gap = str(k("XREAD", "COUNT", 1, "STREAMS", STREAM, first)).startswith("GAP")
    status = subprocess.run([c.binary, "status", "--addr", c.nodes()[0]["addr"]], capture_output=True, text=True).stdout.splitlines()
    print(f"after {time.monotonic() - began:.0f} s: {length} of {CHANGES} changes; GAP: {gap}; status: {status[0]} {status[-1]}")
    sys.exit(length < CHANGES or gap)
