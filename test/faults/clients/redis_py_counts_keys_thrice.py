"""redis-py's cluster client adds up DBSIZE over its primaries, as on Redis Cluster. Each node now gives it the whole count.
There is no fault. --control has the client give another library name. Needs redis-py 7.4."""
from lib.dev import *
import redis

with cluster("--memory", "128MiB", "--shards", "6") as c:
    time.sleep(4)
    c.conn("us-west").load(("SET", f"cart:{{us-west/u{i}}}", 1) for i in range(1000))
    time.sleep(3)
    renamed = dict(lib_name="shop") if "--control" in sys.argv else {}
    client = redis.RedisCluster(host="127.0.0.1", port=int(c.nodes("us-west")[0]["addr"].split(":")[1]), **renamed)
    total = client.dbsize(target_nodes=client.PRIMARIES)
    print(f"1000 keys: dbsize() is {client.dbsize()}, and over {len(client.get_primaries())} primaries it is {total}.", client.info("keyspace", target_nodes=client.PRIMARIES))
    sys.exit(total != 1000)
