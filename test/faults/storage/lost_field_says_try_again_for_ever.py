"""A leader has a wrong value in one field of a large hash, and changes it. The dispute ends, and that value is lost. The manual
says that reading it gives "ERR stored value is damaged" until the key is deleted. It must not say that it is being mended.
  --control  the hash is small enough for one record"""
from lib.planted import *

with real(regions=("west", "east", "eu"), shards=1) as c:
    plant, conn, key = planter(c), c.conn("west-1"), "cart{west/ann}"
    conn.load([("HSET", key, *(w for f in range(3 if "--control" in sys.argv else 200) for w in (f, "a" * 200))), ("EXPIRE", key, 3600)])
    save(c, conn)
    c.stop(author := leader(c, "west"))
    plant(author, "HSET", key, "1", "b" * 200)
    c.start(author)
    need(c.healthy("east-1") and c.wait(lambda: leader(c, "west") == author, 40), "the trial is void: it does not lead")
    until_answered(lambda: c.conn(author)("HGET", key, 1), 20, "no read")
    c.conn(author)("HSET", key, 1, "b" * 200 + "socks")
    need(c.wait(lambda: [c.conn("east-1")("HGET", key, 1)] and "have settled" in log(c, "east-1"), 30), "the trial is void: no dispute")
    need(c.wait(lambda: "replaced the damaged" in log(c, author), 60) and c.healthy("east-1"), "the cluster is not healthy")
    time.sleep(5)
    replies = c.conn("east-1").pipeline([("HGET", key, 1), ("HGETALL", key), ("HSET", key, 1, "new"), ("HDEL", key, 1)])
    print("status is healthy; HGET, HGETALL, HSET and HDEL give", replies)
    sys.exit(any(str(r).startswith("TRYAGAIN") for r in replies))
