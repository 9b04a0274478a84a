"""failures.md: when replicas differ, clients see TRYAGAIN while the regions compare their data. protocol.md: "ERR stored value is
damaged" means that the value is lost, and the remedy is to DEL the key.

One replica of nine, east's leader, has a wrong value in one field of a large hash. The home, in west, changes that field rightly.
A client in east must get the right value or TRYAGAIN, as eight replicas have it, and not be told that it is lost.
  --control  no replica has a wrong value
  --small    the hash is small enough for one record"""
from lib.planted import *

with real(regions=("west", "east", "eu"), shards=1) as c:
    plant, conn, key, right = planter(c), c.conn("west-1"), "cart{west/ann}", "a" * 200 + "socks"
    conn.load([("HSET", key, *(w for f in range(3 if "--small" in sys.argv else 200) for w in (f, "a" * 200))), ("HS.MOVE", key, "west", "PIN")])
    save(c, conn)
    c.stop(wrong := leader(c, "east"))
    if "--control" not in sys.argv:
        plant(wrong, "HSET", key, "1", "b" * 200)
    c.start(wrong)
    need(c.healthy("east-1") and c.wait(lambda: leader(c, "east") == wrong, 40), "the trial is void: it does not lead")
    reader, replies = c.conn(wrong), []
    threading.Timer(0.5, lambda: conn("HSET", key, 1, right)).start()
    end = time.monotonic() + 4
    while time.monotonic() < end:
        reply = reader("HGET", key, 1)
        replies.append(reply[:80] if isinstance(reply, Error) else "the right value" if reply == right else "the former value")
    print("the regions compared their data:", "have settled" in log(c, "west-1"))
    print("HGET in east gave, in turn:", [r for i, r in enumerate(replies) if not i or r != replies[i - 1]])
    sys.exit(any(r.startswith("ERR") for r in replies))
