"""Under verify's load, a cluster with TLS doubles its shards twice, through a gateway, while nodes die and the command is killed.
Nothing may be lost or wrong. A large value, sends, a feed and a following backup must carry on, and a user who is erased
afterwards must leave every file. With --control no node dies, and no key may be refused for over 2 s."""
import collections
import json
import random
import threading

from lib.busy import insist, launch, tool, troubles
from lib.real import *

over, histories, counts, outages = threading.Event(), [], collections.Counter(), [0]
LARGE = os.urandom(500_000).hex()


def record(c):
    while not over.is_set():
        histories.append(f"{c.dir}/history{len(histories)}")
        tool(c, "verify", "record", "--cluster", f"{c.dir}/cluster.json", "--history", histories[-1], "--seconds", "15")


def kill(c):
    waited = 0
    while not over.wait(1) and "--control" not in sys.argv:
        if (waited := waited + 1) < (2 if counts["moving"] else 15):
            continue
        waited = 0
        name = random.choice([n for nodes in c.regions.values() for n in nodes])
        c.stop(name, sig=signal.SIGKILL)
        counts["kills"] += 1
        time.sleep(1)
        c.start(name)


def pay(c):
    while not over.wait(0.05):
        region = random.choice(list(c.regions))
        key, counts["paid"] = f"paid{{{random.randrange(8)}}}", counts["paid"] + 1
        insist(c, random.choice(c.regions[region]), "HS.DO", key, "ONCE", counts["paid"], "RUN", 2, "INCR", key, 3, "HS.SEND", "INCR", "bank")


def probe(c):
    since = {}
    while not over.wait(0.05):
        with contextlib.suppress(OSError, EOFError):
            ask = c.conn("east-2")
            while not over.wait(0.02):
                for key in range(16):
                    if isinstance(ask("INCR", f"probe{key}"), Error):
                        since.setdefault(key, time.monotonic())
                    elif key in since:
                        outages.append(time.monotonic() - since.pop(key))


def double(c, shards):
    words, began = ("shards", "split", "--to", shards, "--addr", c.addr("door")), time.monotonic()
    for seconds in 2, 5:
        interrupted = launch(c, *words)
        time.sleep(seconds)
        interrupted.kill()
        print(interrupted.communicate()[0])
    for _ in range(10):  # it refuses to restart nodes while others keep dying
        insist(c, "door", "PING")
        if "is stored" in (said := launch(c, *words, "--no-wait").communicate()[0]):
            break
        print(said)
    counts["moving"] = 1
    print(tool(c, *words), f"after {time.monotonic() - began:.1f} s", flush=True)
    counts["moving"] = 0
    need(not troubles, troubles)


def holders(c, secret):
    return subprocess.run(["grep", "-rlsF", secret, c.dir], capture_output=True, text=True).stdout.split()


with tempfile.TemporaryDirectory() as bucket, real(tls=True, shards=3) as c:
    c.gateways["east"] = ["door"]
    c.init()
    c.start("door")
    insist(c, "door", "PING")
    with open(f"{c.dir}/cluster.json", "w") as file:
        nodes = [{"name": n, "region": r, "addr": c.addr(n)} for r in c.regions for n in c.regions[r]]
        json.dump({"version": 1, "regions": list(c.regions), "nodes": nodes}, file)
    secret = os.urandom(12).hex()
    insist(c, "west-1", "HS.FEED", "CREATE", "paid", "MATCH", "paid*", "STREAMS", 1)
    for i in range(8):
        insist(c, "west-1", "SET", f"large{i}", LARGE)
        insist(c, "west-1", "HS.DO", f"gone{i}", "ONCE", 1, "RUN", 3, "SET", f"gone{i}", secret + os.urandom(900).hex(), 2, "GET", f"gone{i}")
    follower = launch(c, "backup", "create", "--follow", "--no-encrypt", "--to", folder_bucket(bucket), "--addr", c.addr("door"))
    threads = [threading.Thread(target=work, args=(c,)) for work in (record, kill, pay, probe)]
    for thread in threads:
        thread.start()
    try:
        double(c, 6)
        double(c, 12)
    finally:
        over.set()
        for thread in threads:
            thread.join()
        time.sleep(8)
        follower.terminate()
        print(follower.communicate()[0])
    c.power_off(*c.names())
    c.start(*c.names())
    need(c.healthy("door", 60), c.run("door", "status")[1])
    print(tool(c, "verify", "check", *histories, "--clock-uncertainty", "1ms", "--no-faults", "--cluster", f"{c.dir}/cluster.json"))
    need(not troubles, troubles)
    print(f"with {counts['kills']} kills, the longest that a key was refused was {max(outages):.2f} s")
    need(counts["kills"] or max(outages) < 2, "that is too long")

    need(all(insist(c, "door", "GET", f"large{i}") == LARGE for i in range(8)), "a large value has changed")
    seen = lambda: (int(insist(c, "door", "GET", "bank")), insist(c, "door", "XLEN", "feed:{paid:0}"))
    need(c.wait(lambda: seen() == (counts["paid"],) * 2, 10), f"of {counts['paid']} payments, the bank and the feed have {seen()}")
    with real(port=15200) as copy:
        failed, said = copy.run("east-1", "restore", "--from", f"file://{bucket}")
        restored = copy.conn("east-1")("MGET", *(f"paid{{{i}}}" for i in range(8)))
        need(not failed and sum(int(n or 0) for n in restored) == counts["paid"], f"{said}: restored {restored} of {counts['paid']}")
    print(f"{counts['paid']} payments are in the bank, the feed and the backup")

    need(holders(c, secret), "the search cannot find the secret")
    for i in range(8):
        insist(c, "door", "HS.ERASE", f"gone{i}")
    need(c.wait(lambda: not holders(c, secret) or time.sleep(5), 600), f"erased data is still in {holders(c, secret)[:5]}")
