"""`found` needs every node, and changes nothing if any has data.
Nodes are added by the manual's steps ("Copy out and start just the new nodes"), so the first nodes keep their topology.toml.
Later the first nodes' volumes are not mounted, while the added nodes run with their data. Status advises `found`.
--control: the new topology.toml was copied to the first nodes too."""
from lib.real import *

with real() as c:
    first, config = c.names(), f"{c.dir}/homestead-config"
    kept = {n: open(f"{config}/{n}/topology.toml").read() for n in first}
    added = ["west-4", "west-5", "west-6"]
    c.regions["west"] += added
    c.init()
    if "--control" not in sys.argv:
        for n in first:
            open(f"{config}/{n}/topology.toml", "w").write(kept[n])
    c.start(*added)
    need(c.run("west-1", "nodes", "add", *added)[0] == 0, "the nodes were not added")
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(1)
    c.stop(*first)
    for n in first:
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*first)
    time.sleep(6)
    print(c.run("west-1", "status")[1][:900])
    code, said = c.run("west-1", "found")
    healthy = c.healthy("west-1", 15)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    figure = (f"beside {sum(c.procs[n].poll() is None for n in added)} running nodes with data, found said {said.strip()!r}; "
              f"status is {'healthy' if healthy else 'not healthy'}, and {absent} of {len(keys)} confirmed balances read as absent")
    need(not absent and "is founded" not in said, figure)
    print(figure)
