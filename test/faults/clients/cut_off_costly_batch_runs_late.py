"""limits.md: a batch "whose client has stopped acknowledging its replies for a second" is refused. That goes also for
a batch that has been let in whole, and is started again in rounds. The client is cut off, gives up after 5 s, and has later
writes confirmed on another connection. --control puts a SCAN at the end, which keeps the turn going, and keeps the cut. Needs redis-py."""
from lib.real import *
import collections, redis

isolate("-n")
steps, size = 500, int(os.environ.get("SIZE", 600_000))
keys = [f"order:{n}{{us-west/shop}}" for n in range(steps)]
with cluster("--port", "0", "--memory", "128MiB", "--shards", "4") as c:
    c.await_ready()
    addr = c.nodes("us-west")[0]["addr"]
    second = Conn(addr)
    second.load([("SET", "page{us-west/shop}", noise(size))])
    time.sleep(3)
    first = redis.Connection("127.0.0.1", int(addr.split(":")[1]), socket_timeout=5)
    batch = [words for k in keys for words in [("SET", k, "paid"), ("COPY", "page{us-west/shop}", "old{us-west/shop}", "REPLACE")]]
    first.send_packed_command(first.pack_commands(batch + [("SCAN", 0)] * ("--control" in sys.argv)))
    first.read_response()
    rules = "tcp sport {0} drop; tcp dport {0} drop;".format(first._sock.getsockname()[1])
    subprocess.run(["nft", "table inet cut { chain in { type filter hook input priority 0; %s }; }" % rules], check=True)
    time.sleep(5)
    first.disconnect()
    time.sleep(1)
    second.load(("SET", k, "shipped") for k in keys)
    time.sleep(8)
    print("the orders are", orders := collections.Counter(second.pipeline([("GET", k) for k in keys])))
    sys.exit(orders != {"shipped": len(keys)})
