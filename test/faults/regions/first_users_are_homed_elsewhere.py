"""As soon as `regions add` has ended, users must be able to move there, and new ones whose tags name it must be at home there.
With --control they wait for 10 s."""
from lib.real import *

with real(shards=6) as c:
    old, new = [f"cart:{{west/u{i}}}" for i in range(40)], [f"cart:{{asia/u{i}}}" for i in range(40)]
    c.conn("west-1").load(("SET", key, 1) for key in old)
    c.regions["asia"] = ["asia-1", "asia-2", "asia-3"]
    c.init()
    c.start(*c.regions["asia"])
    failed, said = c.run("west-1", "regions", "add", "asia")
    need(not failed, said)
    time.sleep(10 if "--control" in sys.argv else 0)
    conn = c.conn("west-1")
    refused = [r for r in conn.pipeline([("SET", key, 1) for key in new] + [("HS.MOVE", key, "asia") for key in old]) if isinstance(r, Error)]
    elsewhere = [key for key in new if conn.home(key)["region"] != "asia"]
    need(not refused and not elsewhere, f"{len(elsewhere)} of 40 new users are homed elsewhere, and {len(refused)} requests were refused: {set(refused)}")
