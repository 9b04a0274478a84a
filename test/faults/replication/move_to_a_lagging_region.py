"""Nothing moves to a region that is catching up, and one slow region causes no refusals.

eu-north's links are thin, so it falls behind us-west's writes, but it keeps its own lane. Some of us-west's users then write once
through eu-north (or, with --order, are moved there by HS.MOVE), and go on at home. With --control they never visit."""
from lib.dev import *

with cluster("--port", "0", "--shards", "3", "--memory", "128MiB") as c:
    c.await_ready()
    keys, west, north = [f"n{{us-west/u{i}}}" for i in range(12)], c.conn("us-west"), c.conn("eu-north")
    west.load(("SET", k, 0) for k in keys)
    for other in REGIONS[:3]:
        c.fault("cap", "eu-north", other, "500KB")
    west.load((("SET", f"bulk{{us-west/b{i}}}", os.urandom(1000).hex()) for i in range(16000)), 200)  # 32 MB
    time.sleep(2)
    print(subprocess.run([c.binary, "status", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True).stdout)
    if "--order" in sys.argv:
        print("HS.MOVE:", west.pipeline([("HS.MOVE", k, "eu-north") for k in keys]))
    elif "--control" not in sys.argv:
        print("visit:", north.pipeline([("INCR", k) for k in keys]))
    time.sleep(0.5)
    print("homes:", [west.home(k)["region"] for k in keys])
    began, refused, causes, last = time.monotonic(), 0, set(), 0
    while time.monotonic() - began < 60:
        errors = [r for r in west.pipeline([("INCR", k) for k in keys]) if isinstance(r, Error)]
        if not errors:
            break
        refused, causes, last = refused + len(errors), causes | set(errors), time.monotonic() - began
    print(*causes, sep="\n")
    print(f"{refused} writes were refused in healthy us-west, over {last:.0f} s")
    sys.exit(refused > 0)
