"""With two regions dark, the other regions' users carry on.

A user moves from us-west to eu-west as both American regions go dark, and writes there. eu-west's leader is then killed, and the cell elects
another. With --control the leader is killed half a second later."""
from lib.dev import *

TRIES, stuck = 5, 0
with cluster("--shards", "1") as c:
    leads = lambda i: json.loads(c.conn("eu-west", i)("HS.ADMIN", "STATUS"))["cells"][0]["leads"]
    for attempt in range(TRIES):
        c.await_ready(60)
        old, traveller = next(filter(leads, range(3))), "cart{us-west/traveller%d}" % attempt
        node, mover, other = c.nodes("eu-west")[old], c.conn("eu-west", old), c.conn("eu-west", (old + 1) % 3)
        until_answered(lambda: other.home(traveller)["region"] == "us-west" or Error(), 30, "us-west has not got its lane back")
        time.sleep(1)
        america = [n["pid"] for r in REGIONS[:2] for n in c.nodes(r)]
        threading.Timer(0.09, lambda: [os.kill(pid, signal.SIGSTOP) for pid in america]).start()
        moved = mover("HS.MOVE", traveller, "eu-west")
        mover.sock.sendall(b"SET %s 1\r\n" % traveller.encode())
        time.sleep(0.5 if "--control" in sys.argv else 0.015)
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(8)
        replies = other.pipeline([("SET", "k{eu-west/resident%d}" % i, 1) for i in range(12)])
        print(f"HS.MOVE -> {moved}; 8 s later {replies.count('OK')} of 12 other users of eu-west can write", *set(replies) - {"OK"}, flush=True)
        stuck += replies.count("OK") < 12
        for pid in america:
            os.kill(pid, signal.SIGCONT)
        c.fault("kill", node["name"])
        c.fault("start", node["name"])
print(f"eu-west's own users were refused after {stuck} of {TRIES} tries")
sys.exit(stuck > 0)
