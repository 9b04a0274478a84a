"""limits.md: a big pipeline "may fill only the part that 40 ms of queueing allow. The rest is kept for other users."

On an idle cluster, one client fills a seller's index with one batch of 2,000 ZADDs of 50 members, and then sends one of
600 costly reads. Four other users of the same node each SET and GET a small key, a few times a second. None of them
may be refused. The control sends the same commands 20 at a time.
"""
import collections, random
from lib.dev import *

with cluster("--port", "0", "--shards", "1", "--memory", "256MiB") as c:
    c.await_ready()
    time.sleep(3)
    leader = c.conn("us-west").layout()[0][2][1]
    addr = next(n["addr"] for n in c.nodes("us-west") if not n["addr"].endswith(f":{leader}"))
    seller = Conn(addr)
    seller.sock.settimeout(120)
    seller.load([("SADD", "buyers:{us-west/seller}", *range(20_000))])

    def trial(name, commands):
        done, seen, slowest = threading.Event(), collections.Counter(), [0]

        def user(i):
            conn, key = Conn(addr), "cart:{us-west/u%d}" % i
            while not done.wait(0.1):
                for command in ("SET", key, 1), ("GET", key):
                    reply, ms = timed_ms(lambda: conn(*command))
                    seen[command[0], reply if isinstance(reply, Error) else "ok"] += 1
                    slowest[0] = max(slowest[0], ms)

        threads = [threading.Thread(target=user, args=(i,)) for i in range(4)]
        for thread in threads:
            thread.start()
        time.sleep(1)
        size, began = 20 if "--control" in sys.argv else len(commands), time.monotonic()
        for i in range(0, len(commands), size):
            seller.pipeline(commands[i:i + size])
        done.set()
        print(f"{name} took {time.monotonic() - began:.0f} s, and the others waited up to {slowest[0]:.0f} ms: {dict(seen)}")
        for thread in threads:
            thread.join()
        time.sleep(2)
        return {kind: (sum(n for (k, end), n in seen.items() if k == kind and end != "ok"), sum(n for (k, _), n in seen.items() if k == kind)) for kind in ("SET", "GET")}

    writes = trial("ZADD", [("ZADD", "orders:{us-west/seller}", *[w for j in range(50) for w in (random.randrange(10**9), f"order{i}.{j}")]) for i in range(2000)])
    reads = trial("SINTERCARD", [("SINTERCARD", 2, "buyers:{us-west/seller}", "buyers:{us-west/seller}")] * 600)
    figure = "other users had %d of %d small writes refused beside the writes, and %d of %d small reads beside the reads" % (*writes["SET"], *reads["GET"])
    need(not any(refused for t in (writes, reads) for refused, _ in t.values()), figure)
    print(figure)
