"""`found` "changes nothing if any running node has data". Nodes of v0.5.0 keep `store` and `log` on volumes, and the rest of the folder in their
containers. The upgrade replaces the containers. Status must not call the folders empty, and `found` must be refused.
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
    empty = re.findall(r"\d+ of the nodes have empty folders", c.run("west-1", "status")[1])
    before = os.path.exists(c.data("west-1") + "/founding")
    code, said = c.run("west-1", "found")
    healthy = c.healthy("west-1", 10)
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    figure = f"status said {empty}; found said {said.strip()!r}; {'healthy' if healthy else 'waiting'}; of {len(keys)} keys {got.count('800')} are served, {got.count(None)} absent"
    need(before or code, figure)
    if not before and "--some" not in sys.argv:
        need(not empty, figure)
        c.stop("east-2")
        with open(c.data("east-2") + "/founding", "w") as f:
            f.write("founding 0000000000000001, unfinished false\nchecksum 3f75bdff\n")
        c.start("east-2")
        need(c.healthy("west-1", 30), "the remedy did not end the wait")
        need(c.conn("west-1").pipeline([("GET", k) for k in keys]) == ["800"] * len(keys), "keys are missing after the remedy")
    print(figure)
