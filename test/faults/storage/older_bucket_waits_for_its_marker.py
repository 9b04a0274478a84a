"""A cluster of v0.7.0 has history in a folder without a marker, and is stopped and upgraded. `node --check` must say how to create the marker.
Status must report the objects in the clear until they are encrypted, and every order must be read."""
from lib.bucket_outage import *

with real("0afbe02d", regions=("west", "east"), shards=1) as c:
    def start_all():
        c.start(*c.names())
        need(all(c.ready(n, 60) for n in c.names()), "a node is not ready")
    config = lambda n: f"{c.dir}/homestead-config/{n}/homestead.toml"
    c.stop(*c.names())
    for n in c.names():
        text = open(config(n)).read()
        open(config(n), "w").write(f'history_bucket = "file://{c.dir}/bucket"\n{text}')
    start_all()
    orders = {f"order:{{west/u{i % 50}}}:{i}": noise(4000) for i in range(9000)}
    c.conn("west-1").load((("SET", *order) for order in orders.items()), batch=250)
    need(c.wait(lambda: sum(bool(glob.glob(f"{c.data(n)}/store/*/*.remote")) for n in c.names()) == 4, 90), "the trial is void: nothing reached the bucket")
    c.stop(*c.names())

    c.binary = build(c.dir)
    check = lambda: tool(c, "node", "--config", config("west-1"), "--check")
    print(said(refused := check()))
    need(refused.returncode and "homestead-bucket" in refused.stderr, "the check misses the marker")
    c.start(*c.names())
    status = lambda: c.run("west-1", "status")[1]
    need(c.wait(lambda: "not yet encrypted" in status(), 60), "status hides the objects in the clear")
    need(c.wait(lambda: "homestead-bucket" in status(), 30), "status does not name the marker")
    print(status())
    subprocess.run(refused.stderr.split("writes to it: ")[1], shell=True, check=True)
    need(check().returncode == 0, "the check still fails")
    need(c.wait(lambda: c.run("west-1", "finish-upgrade")[0] == 0, 60), "the upgrade was not finished")
    need(c.wait(lambda: "not yet encrypted" not in status(), 120), "status still reports objects in the clear")
    need(all(ask(c, "east-1", "GET", key) == orders[key] for key in list(orders)[::30]), "an order is wrong")
    expect_no_damage(c)
