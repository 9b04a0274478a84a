"""Two of four regions have the same wrong data, so a dispute is evenly divided. The operator does as status and the manual say,
and starts the nodes of a wrong region with empty folders. The shard must then be served again, with the right balance.
  --lost     three regions, of which one is wrong. A sound one loses its disks, and is started empty as the dispute waits for it.
             The shard may wait, but the wrong balance must not win.
  --control  the emptied region's nearest neighbour is a sound one"""
from lib.planted import *

lost, control = "--lost" in sys.argv, "--control" in sys.argv
# Each region is 30 ms from the next in this list, 60 from the one after, and so on.
regions = ("west", "east", "eu") if lost else ("west", "east", "eu", "north")
wrong = (["eu"] if control else ["east"]) if lost else ["west", "north"] if control else ["west", "east"]
right = next(r for r in regions[1:] if r not in wrong)
with real(regions=regions, shards=1, top='kept_log = "16MiB"') as c:
    plant, conn, tag = planter(c), c.conn("west-1"), "{%s/ann}" % wrong[0]
    conn.load([("SET", "cart" + tag, "a" * 200), ("SET", "balance" + tag, 100)])
    for _ in range(2):  # until the logs have lost their start, so that an empty region needs a copy
        save(c, conn)
    for region in wrong:
        c.stop(*c.regions[region])
        for n in c.regions[region]:
            plant(n, "SET", "cart" + tag, "b" * 200), plant(n, "SET", "balance" + tag, "5")
        c.start(*c.regions[region])
        need(c.healthy(right + "-1", 60), "the trial is void: not healthy")
    time.sleep(10)
    if lost:
        c.power_off(*c.regions["west"], sig=signal.SIGKILL)
        time.sleep(4)
    until_answered(lambda: c.conn(wrong[0] + "-1")("GET", "cart" + tag), 20, "no read")
    print("APPEND gave", c.conn(wrong[0] + "-1")("APPEND", "cart" + tag, "socks"))
    need(c.wait(lambda: c.conn(right + "-1")("GET", "cart" + tag) and "replicas may differ" in log(c, right + "-1"), 20), "the trial is void: no dispute")
    time.sleep(6)
    need("have settled" not in log(c, right + "-1"), "the trial is void: it was settled")
    print(next((l for l in c.run(right + "-1", "status")[1].splitlines() if "agree" in l), "status does not speak of it"))
    for attempt in range(1 if lost else 2):
        if not lost:
            c.power_off(*c.regions["west"])
        for n in c.regions["west"]:
            shutil.rmtree(c.data(n))
        c.start(*c.regions["west"])
        settled = c.wait(lambda: "have settled" in log(c, right + "-1"), 30)
        print(f"west was started empty; settled after {settled} s;", {r: c.conn(r + "-1")("HS.ADMIN", "DIGEST") for r in regions}, flush=True)
        print(*(l[40:220] for n in c.regions["west"] for l in log(c, n).splitlines() if "copy of the data" in l), sep="\n")
        if settled:
            c.healthy(right + "-1", 40)
            break
    time.sleep(3)
    balances = {r: c.conn(r + "-1")("GET", "balance" + tag) for r in regions}
    print("the balance, confirmed as 100:", balances, "; outvoted:", [n for n in c.names() if "will be replaced" in log(c, n)])
    sys.exit("5" in balances.values() or not lost and set(balances.values()) != {"100"})
