"""The links of us-west carry 1 MB/s (real TCP, a queue of 100 ms). Sixty users in Europe each send 200 kB to a user there.
That is 12 s of one link, but the relays resend it all faster than it crosses, so hardly any send arrives in time, and
visitors' writes to us-west fail meanwhile. With --control the receivers are in eu-north, so the same data crosses only in logs.
RATE, SIZE, COUNT and SHARDS in the environment change those figures."""
from lib.wires import *

RATE, SIZE, COUNT = (int(float(os.environ.get(k, v))) for k, v in (("RATE", 1e6), ("SIZE", 200_000), ("COUNT", 60)))
with wired(shards=int(os.environ.get("SHARDS", 6))) as c:
    k, visitor = c.conn("eu-west-1"), c.conn("us-east-1")
    for conn in k, visitor:
        conn.sock.settimeout(60)
        conn("HS.CLIENT", "NOMOVE", "ON")
    carried = lambda **settings: sum(c.link(other, "us-west", **settings)[0] for other in REGIONS[1:])
    before = carried(rate=RATE)
    keys, began, writes = ["in:{%s/%d}" % ("eu-north" if "--control" in sys.argv else "us-west", i) for i in range(COUNT)], time.monotonic(), []
    sends = [("HS.DO", "{eu-west/%d}" % i, "ONCE", 1, "RUN", 4, "HS.SEND", "SET", key, noise(SIZE)) for i, key in enumerate(keys)]
    k.load(sends, max(1, 2_000_000 // SIZE))
    made = time.monotonic()
    while (got := k("EXISTS", *keys)) != COUNT and time.monotonic() < made + 75 or not writes:
        print(got, end=" ", flush=True)
        writes += visitor.pipeline([("INCR", "n:{us-west/visitor%d}" % i) for i in range(12)])
        time.sleep(4)
    print(f"\n{got} of {COUNT} sends have run after {time.monotonic() - began:.0f} s; they are {SIZE * COUNT / 1e6:.0f} MB, and the links to us-west carried {(carried() - before) / 1e6:.0f} MB")
    print(f"{sum(isinstance(w, Error) for w in writes)} of {len(writes)} small writes of visitors failed", {w[:100] for w in writes if isinstance(w, Error)})
    print(*(line for line in c.run("eu-west-1", "status")[1].splitlines() if "Sends" in line or "healthy" in line or line.startswith("us-west")), sep="\n")
    sys.exit(got != COUNT)
