"""`found` "changes nothing if any running node has data". Nodes of v0.5.0 keep `store` and `log` on volumes, and the rest of the folder in their
containers. The upgrade replaces the containers. No node may take its folder for empty, and `found` must be refused.
The manual's remedy must then bring every key back.
--some: only west-1's volumes are mounted.  --control: the folders are whole, and only west-1's is there."""
from lib.real import *

with real("093aae1", shards=2) as c:
    keys = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(30)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(1)
    c.power_off(*c.names())
    for n in c.names():
        if n != "west-1" and {"--some", "--control"} & set(sys.argv):
            shutil.rmtree(c.data(n))
        elif "--control" not in sys.argv:
            for name in set(os.listdir(c.data(n))) - {"store", "log"}:
                os.remove(f"{c.data(n)}/{name}")
    c.binary = build(c.dir)
    c.start(*c.names())
    time.sleep(6)
    need(c.procs["west-1"].poll() is not None and "restore-folders --in-place" in open(f"{c.dir}/west-1.log").read(), "west-1 did not name the remedy")
    code, said = c.run("east-1", "found")
    need(code, f"found said {said.strip()!r}")
    c.stop(*c.names())
    c.upgrade_folders(c.binary)
    c.start(*c.names())
    if {"--some", "--control"} & set(sys.argv):
        time.sleep(6)
        c.run("west-1", "found")
        need(None not in c.conn("west-1").pipeline([("GET", k) for k in keys]), "keys read as absent")
    else:
        need(c.healthy("west-1", 30), "the remedy did not end the wait")
        need(c.conn("west-1").pipeline([("GET", k) for k in keys]) == ["800"] * len(keys), "keys are missing after the remedy")
    print("found said", repr(said.strip()))
