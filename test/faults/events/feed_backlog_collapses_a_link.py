"""The links of us-west carry 1 MB/s (real TCP, a queue of 100 ms). Users in Europe write 20,000 values of 1 kB, which a feed
with the default options matches, and then stop. The feed should be complete within 100 s.
With --control the feed's streams are pinned in Europe: us-west then has to receive more data, but none of it as calls.
RATE, COUNT and SHARDS in the environment change those figures."""
from lib.wires import *

RATE, COUNT = (int(float(os.environ.get(k, v))) for k, v in (("RATE", 1e6), ("COUNT", 20_000)))
with wired(shards=int(os.environ.get("SHARDS", 6))) as c:
    k, visitor, streams = c.conn("eu-west-1"), c.conn("us-east-1"), ["feed:{doc:%d}" % i for i in range(16)]
    for conn in k, visitor:
        conn.sock.settimeout(60)
        conn("HS.CLIENT", "NOMOVE", "ON")
    until_answered(lambda: k("HS.FEED", "CREATE", "doc", "MATCH", "doc:*"), 30, "no feed")
    west = [s for s in streams if "us-west" in k("HS.HOME", s)]
    if "--control" in sys.argv:
        k.load(("HS.MOVE", s, "eu-north", "PIN") for s in west)
    carried = lambda **settings: sum(c.link(other, "us-west", **settings)[0] for other in REGIONS[1:])
    before, began = carried(rate=RATE), time.monotonic()
    k.load((("SET", "doc:{eu-west/%d}" % i, noise(1000)) for i in range(COUNT)), 1500)
    made, writes = time.monotonic(), []
    length = lambda: sum(n for n in k.pipeline([("XLEN", s) for s in streams]) if isinstance(n, int))
    while (got := length()) < COUNT and time.monotonic() < made + 100 or not writes:
        print(got, end=" ", flush=True)
        writes += visitor.pipeline([("INCR", "n:{us-west/visitor%d}" % i) for i in range(12)])
        time.sleep(4)
    print(f"\n{len(west)} of 16 streams began in us-west. The writes took {made - began:.0f} s. {time.monotonic() - made:.0f} s later the feed has {got} of {COUNT}; the links to us-west carried {(carried() - before) / 1e6:.0f} MB")
    print(f"{sum(isinstance(w, Error) for w in writes)} of {len(writes)} small writes of visitors failed", {w[:100] for w in writes if isinstance(w, Error)})
    print(*(line for line in c.run("eu-west-1", "status")[1].splitlines() if "feeds" in line or "healthy" in line or line.startswith("us-west")), sep="\n")
    sys.exit(got < COUNT)
