"""A redis.RedisCluster on its defaults is given all three nodes. Its node is cut off from the other nodes, but not from clients. The region's other two nodes serve
all users within seconds. The client must too, within 30 s. --control cuts off another node. --kill kills its node instead."""
from lib.real import *
import redis
from redis.cluster import ClusterNode

plain = subprocess.Popen
def grouped(words, **options):  # each node gets a group of its own, by which iptables knows its packets
    node = re.search(r"config/west-(\d)/", " ".join(words)) if isinstance(words, list) else None
    return plain(words, **options, **({"group": 7000 + int(node[1])} if node else {}))
subprocess.Popen = grouped

isolate("-n")
with real(regions=("west", "east")) as c:
    c.writable("west-1"), time.sleep(3)
    west = c.regions["west"]
    client = redis.RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", c.port(n)) for n in west])
    own = c.node_at(client.get_node_from_key("a").port)
    other, third = [n for n in west if n != own]
    victim = other if "--control" in sys.argv else own
    if "--kill" in sys.argv:
        c.stop(victim, sig=signal.SIGKILL)
    else:
        peers = ",".join(str(c.port(n) + 1) for n in c.names())
        for rule in f"--dport {c.port(victim) + 1}", f"--sport {c.port(victim) + 1}", f"-m owner --gid-owner {7000 + int(victim[-1])} -m multiport --dports {peers}":
            subprocess.run(f"iptables -A OUTPUT -p tcp {rule} -j DROP".split(), check=True)
    start, results = time.monotonic(), []
    while (now := time.monotonic() - start) < 45:
        try:
            results.append((now, client.set("k{west/u%d}" % len(results), 1)))
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            results.append((now, str(error)))
        time.sleep(0.3)
    late = [r for at, r in results if at > 30]
    print(f"it used {own}; from 30 to 45 s after the fault at {victim}, {late.count(True)} of {len(late)} writes were served; the last: {late[-1]}")
    print(third, "writes for", c.writable(third)["west"], "of 12 users")
    if "--kill" not in sys.argv:
        print(victim, "has /readyz", c.http(victim, "/readyz")[9:12], "and gives other libraries the map", [c.node_at(s[2][1]) for s in c.conn(victim)("CLUSTER", "SLOTS")])
    sys.exit(late.count(True) < len(late) * 0.9)
