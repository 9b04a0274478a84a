"""A backup of v0.5.0 has only each node's `store` and `log`, which were volumes, and none of the small files beside them. It is restored for this release.
The operator gives whichever orders status names. No balance may read as absent. --saved: the stores are not empty. --control: the whole folders are restored."""
from lib.real import *

with real("093aae1", regions=("west", "east"), shards=2) as c:
    conn, keys = c.conn("west-1"), [f"balance:{{{region}/u{i}}}" for region in c.regions for i in range(100)]
    if "--saved" in sys.argv:
        conn.load((("SET", f"old{i % 50}:{{west/u{i % 50}}}", os.urandom(25_000).hex()) for i in range(1500)), batch=10)
    conn.load(("SET", k, 800) for k in keys)
    c.power_off(*c.names())
    for n in [] if "--control" in sys.argv else c.names():
        for name in set(os.listdir(c.data(n))) - {"store", "log"}:
            os.remove(f"{c.data(n)}/{name}")
    c.binary, given = build(c.dir), []
    c.start(*c.names())
    for _ in range(4):
        if healthy := c.healthy("west-1", 8):
            break
        status = c.run("west-1", "status")[1]
        for order, region in set(re.findall(r"`homestead (found|start-empty|declare-lost \S+)`(?: in (\w+))?", status)):
            given.append((order, c.run(f"{region or 'west'}-1", *order.split())[1].strip()))
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    figure = f"after the orders {given}, status is {'healthy' if healthy else 'not healthy'}; {got.count('800')} of {len(keys)} balances can be read, and {got.count(None)} read as absent"
    need(healthy and got.count("800") == len(keys), figure)
    print(figure)
