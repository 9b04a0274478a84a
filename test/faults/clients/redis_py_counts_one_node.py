"""redis-py's cluster client sends a plain dbsize() to one node, which must count all keys. With --valkey, a
Valkey Cluster of three primaries counts only that node's slots. --control asks all the primaries. Needs redis-py 7.4."""
from lib.real import *
from lib.valkey import valkey
import redis


def trial(port):
    client = redis.RedisCluster(host="127.0.0.1", port=port)
    keys = redis.Redis(host="127.0.0.1", port=port).dbsize() + 33
    for i in range(33):
        client.set(f"cart:{{west/{i}}}", 1)
    print(f"of {keys} keys, it counts", count := client.dbsize(target_nodes=client.PRIMARIES) if "--control" in sys.argv else client.dbsize())
    sys.exit(count != keys)


if "--valkey" in sys.argv:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(valkey("--cluster-enabled", "yes", port=7000 + i)) for i in range(3)]
        for i, v in enumerate(servers):
            v.ask("CLUSTER", "ADDSLOTSRANGE", 16384 * i // 3, 16384 * (i + 1) // 3 - 1)
            v.ask("CLUSTER", "MEET", "127.0.0.1", 7000)
        until_answered(lambda: all("state:ok" in v.ask("CLUSTER", "INFO") for v in servers) or Error(), 30, "the trial is void")
        trial(7000)
with real(regions=("west", "east")) as c:
    need(c.wait(lambda: len({claim[2][1] for claim in c.conn("west-1").layout()}) == 3, 30), "the trial is void: the leads are not spread")
    c.writable("west-1"), trial(c.port("west-1"))
