"""A cluster of one shard. A redis.RedisCluster on its defaults is given all three nodes, and sends a request now and then. Its node gets SIGTERM between two of them
(or SIGKILL, with --kill), and stays down. No node is replaced. The client must go on. --control stops another node. --shards=N (1)."""
from lib.real import *
import redis
from redis.cluster import ClusterNode

with real(regions=("west", "east"), shards=int(next((a[9:] for a in sys.argv if a.startswith("--shards=")), 1))) as c:
    c.writable("west-1"), time.sleep(3)
    client = redis.RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", c.port(n)) for n in c.regions["west"]])
    client.incr("n{west/u1}")
    own = c.node_at(client.get_node_from_key("any").port)
    print("it uses", own, "and knows", list(client.nodes_manager.startup_nodes))
    other = next(n for n in c.regions["west"] if n != own)
    c.stop(other if "--control" in sys.argv else own, sig=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    time.sleep(3)
    need(c.writable(own if "--control" in sys.argv else other)["west"] == 12, "the region does not serve")
    for _ in range(5):
        try:
            print("served:", client.incr("n{west/u1}"))
            sys.exit(0)
        except redis.exceptions.RedisClusterException as error:
            print(str(error)[:140]), time.sleep(1)
    sys.exit(1)
