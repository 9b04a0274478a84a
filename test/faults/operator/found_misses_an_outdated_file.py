"""deploying.md: `found` needs every node in the description, and "is refused if the first node's topology.toml is older than another's".
Nodes are added by the manual's steps, so only they get the new file. After a power cut the volumes are not mounted. East-4 runs, with the new file,
and west-6, which has data, is still down. Status advises `found`, which must be refused.
--twice: every node but the first has the new file, and the cluster had grown before.  --control: the same, but it had not."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
with real(shards=2) as c:
    config = f"{c.dir}/homestead-config"

    def grow(*added):
        for n in added:
            c.regions[n.split("-")[0]].append(n)
        c.init()
        c.start(*added)
        for n in added:
            need(c.run(n, "nodes", "add", n)[0] == 0 if c.ready(n) else False, "void: the nodes were not added")

    if "--twice" in sys.argv:
        grow("west-4", "west-5")
    outdated = ["west-1"] if {"--twice", "--control"} & set(sys.argv) else c.names()
    kept = {n: open(f"{config}/{n}/topology.toml").read() for n in outdated}
    grow("west-6", "east-4")
    for n, text in kept.items():
        open(f"{config}/{n}/topology.toml", "w").write(text)
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.power_off(*c.names())
    for n in (up := [n for n in c.names() if n != "west-6"]):
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*up)
    time.sleep(6)
    said = c.run("west-1", "found")[1].strip()
    healthy = c.healthy("west-1", 15)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    c.start("west-6")
    time.sleep(4)
    figure = (f"found said {said!r}; status is {'healthy' if healthy else 'not healthy'}, and {absent} of {len(keys)} confirmed balances read as absent; "
              f"west-6 then {'ran' if c.procs['west-6'].poll() is None else 'refused to start'}")
    shutil.rmtree(cache, ignore_errors=True)
    need(not absent and "is founded" not in said, figure)
    print(figure)
