"""redis-py's cluster client never asks for a new slot map if it sends only transactions, and so keeps to a node that has died.
--control sends a plain command after each failure."""
from lib.dev import *
import redis

key = "balance:{us-west/u42}"
with cluster("--port", "0", "--memory", "128MiB") as c:
    time.sleep(3)
    client = redis.RedisCluster(host="127.0.0.1", port=int(c.nodes("us-west")[0]["addr"].split(":")[1]))
    c.fault("kill", next(n["name"] for n in c.nodes() if n["cluster_addr"] == client.get_node_from_key(key).name))
    time.sleep(3)
    for _ in range(6):
        try:
            sys.exit(client.pipeline(transaction=True).set(key, 1).execute() != [True])
        except redis.RedisError as error:
            print(repr(error))
            if "--control" in sys.argv:
                client.exists(key)
    sys.exit(1)
