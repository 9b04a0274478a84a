"""Every folder is backed up while the nodes are stopped. Later the first nodes are replaced, and later still every node is stopped, and the
backup is put back on the first nodes; the later ones are emptied. A gateway, which "stores nothing", runs throughout.
After the manual's orders, the cluster must serve what the backup holds. --control: the gateway is restarted too."""
from lib.real import *

with real(regions=("west", "east"), shards=2) as c:
    first, keys = c.names(), [f"balance:{{west/u{i}}}" for i in range(200)]
    c.gateways["west"] = ["gateway"]
    c.init()
    c.start("gateway")
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.stop(*first)
    shutil.copytree(f"{c.dir}/data", f"{c.dir}/backup")
    c.start(*first)
    need(c.healthy("west-1"), "the cluster did not restart")
    for region, names in c.regions.items():
        names += (new := [f"{region}-{i}" for i in (4, 5, 6)])
        c.init()
        c.start(*new)
        need(c.run(names[0], "nodes", "add", *new, "--no-wait")[0] == 0 and c.run(new[0], "nodes", "drain", *names[:3])[0] == 0, "the nodes were not replaced")

    c.stop(*c.names(), *(["gateway"] if "--control" in sys.argv else []))
    shutil.rmtree(f"{c.dir}/data")
    os.rename(f"{c.dir}/backup", f"{c.dir}/data")
    c.start(*c.names(), *(["gateway"] if "--control" in sys.argv else []))
    for _ in range(4):  # the manual's step 6
        if healthy := c.healthy("west-1", 6):
            break
        if "last served from" in c.run("west-1", "status")[1]:
            for region, names in c.regions.items():
                c.run(names[0], "declare-lost", region)
    served = c.conn("west-1").pipeline([("GET", k) for k in keys]).count("800")
    erased = sum("has left its cell" in open(f"{c.dir}/{n}.log").read().rsplit('"msg":"started"', 1)[-1] for n in first)
    vacant = "of which no region has any" in c.run("west-1", "status")[1]
    figure = f"after the restore status is {'healthy' if healthy else 'not healthy'}{', and says that no region has any data' * vacant}; {erased} restored nodes erased replicas, and {served} of {len(keys)} balances can be read"
    need(healthy and served == len(keys), figure)
    print(figure)
