"""Each node has `log` on a volume of its own. The cluster is stopped for an upgrade from v0.5.0, and the hosts reboot without those volumes.
No balance may read as absent meanwhile, nor once they are back. --store: it is `store` that is on the volume.  --control: the volumes are there."""
from lib.real import *

with real("093aae1", regions=("west", "east"), shards=2) as c:
    conn = c.conn("west-1")
    conn.load((("SET", f"old{i % 50}:{{west/u{i % 50}}}", os.urandom(25_000).hex()) for i in range(3000)), batch=10)
    time.sleep(3)
    keys = [f"balance:{{{region}/u{i}}}" for region in c.regions for i in range(100)]
    conn.load(("SET", k, 800) for k in keys)
    c.power_off(*c.names())

    missing = [] if "--control" in sys.argv else [c.data(n) + ("/store" if "--store" in sys.argv else "/log") for n in c.names()]
    for part in missing:
        os.rename(part, part + ".volume")
        os.mkdir(part)
    c.binary, early = build(c.dir), []
    if refused := c.restore_folders(None, *c.names())[0]:
        need("--store" in sys.argv, "the folders were refused")
    c.start(*c.names())
    time.sleep(8)
    with contextlib.suppress(OSError):
        early = c.conn("west-1").pipeline([("GET", k) for k in keys])
    c.stop(*c.names())
    for part in missing:
        shutil.rmtree(part)
        os.rename(part + ".volume", part)
    if refused:
        c.upgrade_folders(c.binary)
    c.start(*c.names())

    healthy = c.healthy("west-1", 30)
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    figure = f"{early.count(None)} of {len(keys)} balances read as absent without the volumes, and {got.count(None)} with them; status is {'healthy' if healthy else 'not healthy'}"
    need(healthy and None not in early and got.count("800") == len(keys), figure)
    print(figure)
