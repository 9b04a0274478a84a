"""deploying.md: `found` "needs every node in the description to be running", and "is refused if the first node's topology.toml is older than another's".
West-4 and east-4 were once added, and removed again by the manual. Later they are added back under their names, so only they get the new file.
After a power cut the volumes are not mounted. East-4 runs, with the new file, and west-4, which has data, is still down. `found` must be refused.
--control: the second pair has new names."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
with real(shards=2) as c:
    config, first = f"{c.dir}/homestead-config", c.names()

    def grow(*added):
        for n in added:
            c.regions[n.split("-")[0]].append(n)
        c.init()
        c.start(*added)
        for n in added:
            need(c.run(n, "nodes", "add", n)[0] == 0 if c.ready(n) else False, "void: the nodes were not added")

    grow("west-4", "east-4")
    for n in "west-4", "east-4":
        need(c.run(n, "nodes", "drain", n)[0] == 0, "void: the nodes were not drained")
        c.stop(n), shutil.rmtree(c.data(n)), c.regions[n.split("-")[0]].remove(n)
    c.init()
    for n in first:
        c.stop(n), c.start(n), c.ready(n)
    kept = {n: open(f"{config}/{n}/topology.toml").read() for n in first}
    down, _ = added = ("west-5", "east-5") if "--control" in sys.argv else ("west-4", "east-4")
    grow(*added)
    for n, text in kept.items():
        open(f"{config}/{n}/topology.toml", "w").write(text)
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    print(c.run("west-1", "nodes")[1])
    c.power_off(*c.names())
    for n in (up := [n for n in c.names() if n != down]):
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*up)
    time.sleep(6)
    said = c.run(added[1], "found")[1].strip()
    healthy = c.healthy("west-1", 15)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    c.start(down)
    time.sleep(4)
    figure = (f"found said {said!r}; status is {'healthy' if healthy else 'not healthy'}, and {absent} of {len(keys)} confirmed balances read as absent; "
              f"{down} then {'ran' if c.procs[down].poll() is None else 'refused to start'}")
    shutil.rmtree(cache, ignore_errors=True)
    need(not absent and "is founded" not in said, figure)
    print(figure)
