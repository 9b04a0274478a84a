"""The network cuts off a redis-py client whose batch has arrived, and is waiting for its turn. No reset reaches the node. The client gives up after 5 s, and
has later writes confirmed on another connection. The batch must not run on over those. --control has it close its connection with no cut. Needs redis-py."""
from lib.real import *
import collections, redis

isolate("-n")
keys = [f"order:{{us-west/u{n}}}" for n in range(100)]
with cluster("--port", "0", "--memory", "256MiB") as c:
    c.await_ready()
    addr = c.nodes("us-west")[0]["addr"]
    first = redis.Connection("127.0.0.1", int(addr.split(":")[1]), socket_timeout=5)
    batch = [words for _ in range(300) for words in [("SET", k, noise(1000)) for k in keys] + [("SCAN", 0)]]  # whose SCANs keep the rest waiting
    first.send_packed_command(first.pack_commands(batch))
    for _ in range(2000):
        first.read_response()
    if "--control" not in sys.argv:
        rules = "tcp sport {0} drop; tcp dport {0} drop;".format(first._sock.getsockname()[1])
        subprocess.run(["nft", "table inet cut { chain in { type filter hook input priority 0; %s }; }" % rules], check=True)
    time.sleep(5)
    first.disconnect()
    time.sleep(1)
    second = Conn(addr)
    second.load(("SET", k, "shipped") for k in keys)
    time.sleep(3)
    print("the orders are", orders := collections.Counter(v[:7] for v in second.pipeline([("GET", k) for k in keys])))
    sys.exit(orders != {"shipped": len(keys)})
