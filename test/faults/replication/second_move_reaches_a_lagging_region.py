"""Nothing moves to a region that is far behind, and one slow region causes no refusals.

eu-north's links are thin, so it falls behind us-west's writes. Twelve users of us-west write once through eu-west, which moves them there.
Three seconds later HS.MOVE asks for eu-north, which should be refused. They go on writing through eu-west. With --control there is no HS.MOVE."""
from lib.dev import *

with cluster("--port", "0", "--shards", "1", "--memory", "128MiB") as c:
    c.await_ready()
    west, mid = c.conn("us-west"), c.conn("eu-west")
    keys = [f"n{{us-west/u{i}}}" for i in range(12)]
    west.load(("SET", k, 0) for k in keys)
    for other in REGIONS[:3]:
        c.fault("cap", "eu-north", other, "500KB")
    west.load((("SET", f"bulk{{us-west/b{i}}}", os.urandom(5000).hex()) for i in range(1500)), 100)  # 15 MB
    print("through eu-west:", set(mid.pipeline([("INCR", k) for k in keys])))
    time.sleep(3)
    print("homes:", {mid.home(k)["region"] for k in keys})
    if "--control" not in sys.argv:
        print("HS.MOVE:", set(mid.pipeline([("HS.MOVE", k, "eu-north") for k in keys])))
    time.sleep(0.5)
    print("homes:", {mid.home(k)["region"] for k in keys})
    began, refused, causes, last = time.monotonic(), 0, set(), 0
    while time.monotonic() - began < 60 and (errors := [r for r in mid.pipeline([("INCR", k) for k in keys]) if isinstance(r, Error)]):
        refused, causes, last = refused + len(errors), causes | set(errors), time.monotonic() - began
    print(*causes, sep="\n")
    print(f"{refused} writes were refused in healthy eu-west, over {last:.0f} s")
    sys.exit(refused > 0)
