"""A batch of expensive requests is let in whole, and started again in rounds. Those must stop once its client has reset the connection.
Here the client gives up and closes, waits out the calls under way, and has later writes confirmed on another connection. No fault. Needs redis-py."""
from lib.real import *
import collections, redis

keys = [f"order:{n}{{us-west/shop}}" for n in range(500)]
with cluster("--port", "0", "--memory", "128MiB", "--shards", "4") as c:
    c.await_ready()
    addr = c.nodes("us-west")[0]["addr"]
    second = Conn(addr)
    second.load([("SET", "page{us-west/shop}", noise(600_000))])
    time.sleep(3)
    first = redis.Connection("127.0.0.1", int(addr.split(":")[1]), socket_timeout=5)
    batch = [words for k in keys for words in [("SET", k, "paid"), ("COPY", "page{us-west/shop}", "old{us-west/shop}", "REPLACE")]]
    first.send_packed_command(first.pack_commands(batch))
    first.read_response()
    first.disconnect()
    time.sleep(5)
    second.load(("SET", k, "shipped") for k in keys)
    time.sleep(8)
    print("the orders are", orders := collections.Counter(second.pipeline([("GET", k) for k in keys])))
    sys.exit(orders != {"shipped": len(keys)})
