"""failures.md: when a change does not fit a replica's value, the regions compare their data, and the replica that differs is mended.
"ERR stored value is damaged" means that no replica has the value.

A value is lost in a dispute. As the manual says, its key is deleted, and the user writes it again. Later east's leader alone has a wrong
value for that key, and the home rightly changes it to the very bytes that were lost. East must give the right value or TRYAGAIN, and be mended.
  --control  the first dispute is about another key"""
from lib.planted import *

with real(regions=("west", "east", "eu"), shards=1) as c:
    plant, key, right = planter(c), "cart{west/ann}", "b" * 200 + "socks"
    first = "other{west/ann}" if "--control" in sys.argv else key
    fill = lambda k, letter: c.conn("west-1").load([("DEL", k), ("HSET", k, *(w for f in range(3) for w in (f, letter * 200))), ("EXPIRE", k, 3600), ("HS.MOVE", k, "west", "PIN")])

    def spoil(region, k, letter):
        save(c, c.conn("west-1"))
        c.stop(node := leader(c, region))
        plant(node, "HSET", k, "1", letter * 200)
        c.start(node)
        need(c.healthy("eu-1") and c.wait(lambda: leader(c, region) == node, 40), "the trial is void: it does not lead")
        until_answered(lambda: c.conn(node)("HGET", k, 1), 20, "no read")
        return node

    fill(first, "a")
    author = spoil("west", first, "b")
    c.conn(author)("HSET", first, 1, "b" * 200 + "socks")
    need(c.wait(lambda: [c.conn("east-1")("HGET", first, 1)] and "have settled" in log(c, "east-1"), 30), "the trial is void: no dispute")
    need(c.wait(lambda: "replaced the damaged" in log(c, author), 60) and c.healthy("east-1"), "the cluster is not healthy")
    print("after the first dispute:", c.conn("east-1")("HGET", first, 1))
    fill(first, "b"), fill(key, "b")
    wrong = spoil("east", key, "c")
    until_answered(lambda: c.conn("west-1")("HSET", key, 1, right), 10, "no write")
    time.sleep(2.5)
    read = lambda n: (r := c.conn(n)("HGET", key, 1)) == right and "the right value" or str(r)[:60]
    mended = c.wait(lambda: read(wrong) == "the right value", 25)
    print("HGET gives", {n: read(n) for n in (wrong, "west-1", "eu-1")}, "; disputes:", log(c, "eu-1").count("have settled"), "; status exits", c.run("eu-1", "status")[0])
    if not mended:
        until_answered(lambda: c.conn("west-1")("HS.MOVE", key, "east"), 10, "no move")
        print("once the user is in east, HSET gives:", c.conn(wrong)("HSET", key, 2, "x"))
    sys.exit(not mended)
