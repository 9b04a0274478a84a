"""Under verify's load, a cluster with TLS goes from three regions to five, and then loses two of the first three, while nodes die.
Nothing may be lost or wrong, and under 0.1% refused. A token, a gateway, sends, a feed and a backup from before must carry on.
With --control no node dies."""
import collections
import json
import random
import threading

from lib.real import *

ENV = {**os.environ, "HOMESTEAD_PASSWORD": PASSWORD}
members, over, troubles, histories, counts = ["west", "east", "eu"], threading.Event(), [], [], collections.Counter()


def tool(c, *words):
    auth = ["--ca-file", f"{c.dir}/homestead-config/ca.pem", "--user", "operator"]
    done = subprocess.run([c.binary, *words, *auth], capture_output=True, text=True, env=ENV)
    if done.returncode:
        troubles.append(done.stdout + done.stderr)
    return done.stdout + done.stderr


def manifest(c):
    nodes = [{"name": n, "region": r, "addr": c.addr(n)} for r in members for n in c.regions[r]]
    with open(path := f"{c.dir}/cluster.json", "w") as file:
        json.dump({"version": 1, "regions": members, "nodes": nodes}, file)
    return path


def record(c):
    while not over.is_set():
        histories.append(f"{c.dir}/history{len(histories)}")
        tool(c, "verify", "record", "--cluster", manifest(c), "--history", histories[-1], "--seconds", "15")


def kill(c):
    while not over.wait(8) and "--control" not in sys.argv:
        name = random.choice([n for r in members for n in c.regions[r]])
        c.stop(name, sig=signal.SIGKILL)
        counts["kills"] += 1
        time.sleep(1)
        c.start(name)


def insist(c, name, *words):
    for _ in range(100):
        with contextlib.suppress(OSError, EOFError):
            if not isinstance(reply := c.conn(name)(*words), Error):
                return reply
        time.sleep(0.2)
    troubles.append(f"{name} never took {words}")


def pay(c):
    """Each region's own user counts a payment, which a feed matches, and sends it to the bank."""
    while not over.wait(0.05):
        region = random.choice(members)
        key, counts["paid"] = f"paid{{{region}/payer}}", counts["paid"] + 1
        insist(c, random.choice(c.regions[region]), "HS.DO", key, "ONCE", counts["paid"], "RUN", 2, "INCR", key, 3, "HS.SEND", "INCR", "bank")


def change(c, verb, region):
    began = time.monotonic()
    print(tool(c, "regions", verb, region, "--addr", c.addr("door")), f"after {time.monotonic() - began:.1f} s", flush=True)
    need(not troubles, troubles)


def grow_and_shrink(c):
    for region in "asia", "south":
        c.regions[region] = [f"{region}-{i}" for i in (1, 2, 3)]
        c.init()
        c.start(*c.regions[region])
        change(c, "add", region)
        members.append(region)
    time.sleep(20)
    insist(c, "asia-1", "SET", "pinned", 1)
    insist(c, "asia-1", "HS.MOVE", "pinned", "asia", "PIN")
    for region in "west", "eu":
        change(c, "remove", region)
        members.remove(region)


def judge(c):
    print(tool(c, "verify", "check", *histories, "--clock-uncertainty", "1ms", "--no-faults", "--cluster", manifest(c)))
    ops = [op for path in histories for line in open(path) if (op := json.loads(line)).get("kind", "move") != "move"]
    failed = collections.Counter(op["detail"][:90] for op in ops if op.get("detail", "").startswith(("TRYAGAIN", "UNKNOWN")))
    print(f"{failed.total()} of {len(ops)} were refused or unknown, with {counts['kills']} kills:", *failed.most_common(), sep="\n  ")
    need(not troubles, troubles)
    return failed.total() / len(ops)


with tempfile.TemporaryDirectory() as bucket, real(tls=True, top=f'[backup]\nto = "{folder_bucket(bucket)}"\nencrypt = false') as c:
    c.gateways["east"] = ["door"]
    c.init()
    c.start("door")
    insist(c, "west-1", "HS.FEED", "CREATE", "paid", "MATCH", "paid*", "STREAMS", 1)
    token = insist(c, "west-1", "HS.DO", "{west/old}", "SESSION", "", "RUN", 3, "SET", "{west/old}", "kept")[0]
    threads = [threading.Thread(target=work, args=(c,)) for work in (record, kill, pay)]
    for thread in threads:
        thread.start()
    try:
        grow_and_shrink(c)
    finally:
        over.set()
        for thread in threads:
            thread.join()
    for region in "west", "eu":
        c.stop(*c.regions.pop(region))
    c.init()
    c.power_off(*c.names())
    c.start(*c.names())
    need(c.healthy("door", 60), c.run("door", "status")[1])
    share = judge(c)

    for name in "door", "asia-1", "south-2":
        need(c.conn(name)("HS.DO", "{west/old}", "SESSION", token, "RUN", 2, "GET", "{west/old}")[1] == ["kept"], "the token is bad")
    seen = lambda: (int(c.conn("door")("GET", "bank")), c.conn("door")("XLEN", "feed:{paid:0}"))
    need(c.wait(lambda: seen() == (counts["paid"],) * 2, 10), f"of {counts['paid']} payments, the bank and the feed have {seen()}")
    need(c.conn("asia-1")("HS.FEED", "CREATE", "later", "MATCH", "later*") == "OK", "no feed can be created")
    with real(port=15200, regions=("east", "asia", "south"), shards=12) as copy:
        failed, said = copy.run("east-1", "restore", "--from", f"file://{bucket}")
        restored = copy.conn("east-1")("MGET", *(f"paid{{{r}/payer}}" for r in ("west", "east", "eu", "asia", "south")))
        need(not failed and sum(map(int, restored)) == counts["paid"], f"{said}: restored {restored} of {counts['paid']}")
        home = copy.conn("east-1")("HS.HOME", "pinned")
        need((home[1], home[-1]) == ("asia", 1), f"the pinned user is at {home}")
    print(f"{counts['paid']} payments are in the bank, the feed and the backup")
    need(share < 0.001, f"{share:.3%} were refused")
