"""Nothing moves to a region that is far behind, and one slow region causes no refusals.

eu-north's links are thin, so it falls behind us-west's writes. HS.MOVE asks for eu-north for some of us-west's users, a tenth of a second apart,
which should be refused. Meanwhile us-west's leader gets a SIGTERM. The users then go on at home. With --control the leader is left alone."""
from lib.dev import *

with cluster("--port", "0", "--shards", "1", "--memory", "128MiB") as c:
    c.await_ready()
    leader = next(n for n in c.nodes("us-west") if json.loads(Conn(n["addr"])("HS.ADMIN", "STATUS"))["cells"][0]["leads"])
    keys, west = [f"n{{us-west/u{i}}}" for i in range(30)], Conn(next(n for n in c.nodes("us-west") if n != leader)["addr"])
    west.load(("SET", k, 0) for k in keys)
    for other in REGIONS[:3]:
        c.fault("cap", "eu-north", other, "500KB")
    west.load((("SET", f"bulk{{us-west/b{i}}}", os.urandom(5000).hex()) for i in range(1500)), 100)  # 15 MB
    time.sleep(2)
    replies = []
    door = next(n for n in c.nodes("us-west") if n != leader)["addr"]
    visit = lambda k: replies.append(Conn(door)("HS.MOVE", k, "eu-north"))
    for i, key in enumerate(keys):
        if i == 10 and "--control" not in sys.argv:
            os.kill(leader["pid"], signal.SIGTERM)
        threading.Thread(target=visit, args=(key,)).start()
        time.sleep(0.1)
    time.sleep(2)
    print("HS.MOVE:", {r: replies.count(r) for r in replies})
    print(sum(west.home(k)["region"] == "eu-north" for k in keys), "users moved to eu-north")
    began, refused, causes, last = time.monotonic(), 0, set(), 0
    while time.monotonic() - began < 60 and (errors := [r for r in west.pipeline([("INCR", k) for k in keys]) if isinstance(r, Error)]):
        refused, causes, last = refused + len(errors), causes | set(errors), time.monotonic() - began
    print(*causes, sep="\n")
    print(f"{refused} writes were refused in healthy us-west, over {last:.0f} s")
    sys.exit(refused > 0)
