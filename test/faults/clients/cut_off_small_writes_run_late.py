"""limits.md: a batch "whose client has stopped acknowledging its replies for a second" is refused. But the node looks only between two reads of 32 KiB, and
what it has read runs on. Here that is hundreds of small writes, each followed by a SCAN, which waits for it. The client is cut off, gives up after 5 s,
and has later writes confirmed on another connection. --control makes the writes large, and keeps the cut. Needs redis-py."""
from lib.real import *
import collections, redis

isolate("-n")
keys, value = [f"order:{{us-west/u{n}}}" for n in range(100)], "paid" * (500 if "--control" in sys.argv else 1)
with cluster("--port", "0", "--memory", "128MiB", "--shards", "4") as c:
    c.await_ready()
    addr = c.nodes("us-west")[0]["addr"]
    first = redis.Connection("127.0.0.1", int(addr.split(":")[1]), socket_timeout=5)
    first.send_packed_command(first.pack_commands([words for k in keys * 20 for words in [("SET", k, value), ("SCAN", 0)]]))
    for _ in range(20):
        first.read_response()
    rules = "tcp sport {0} drop; tcp dport {0} drop;".format(first._sock.getsockname()[1])
    subprocess.run(["nft", "table inet cut { chain in { type filter hook input priority 0; %s }; }" % rules], check=True)
    time.sleep(5)
    first.disconnect()
    time.sleep(1)
    second = Conn(addr)
    second.load(("SET", k, "shipped") for k in keys)
    time.sleep(8)
    print("the orders are", orders := collections.Counter(v[:7] for v in second.pipeline([("GET", k) for k in keys])))
    sys.exit(orders != {"shipped": len(keys)})
