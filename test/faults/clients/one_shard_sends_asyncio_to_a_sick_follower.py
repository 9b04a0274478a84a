"""A cluster of one shard. A program uses redis-py's asyncio cluster client on its defaults, and was given all three nodes. The first of them, which leads nothing and
which the client does not use, is paused (--cut: cut off from the other nodes). The client's connections to its own, healthy node are then closed once, here by CLIENT KILL.
It must go on. --control has the fault hit the other follower. --shards=N (1). With --moved the client has first changed nodes, as its own restarted."""
from lib.real import *
import asyncio, redis.asyncio.cluster as ac

plain = subprocess.Popen
def grouped(words, **options):  # each node gets a group of its own, by which iptables knows its packets
    node = re.search(r"config/west-(\d)/", " ".join(words)) if isinstance(words, list) else None
    return plain(words, **options, **({"group": 7000 + int(node[1])} if node else {}))
subprocess.Popen = grouped

async def main(c):
    west = c.regions["west"]
    spread = lambda: need(c.wait(lambda: len({claim[2][1] for claim in c.conn("west-1").layout()}) == min(c.shards, 3), 90), "the trial is void: a node leads nothing")
    spread(), time.sleep(3)
    own = c.node_at(c.conn("west-1")("CLUSTER", "SLOTS")[0][2][1]) if c.shards == 1 else c.node_at(redis_port(c))
    first, second = [n for n in west if n != own]
    client = ac.RedisCluster(startup_nodes=[ac.ClusterNode("127.0.0.1", c.port(n)) for n in (first, own, second)])
    await client.set("k{west/u1}", 1)
    if "--moved" in sys.argv:
        c.stop(own), await asyncio.sleep(3), await client.set("k{west/u1}", 1)
        c.start(own), c.healthy(own), spread(), await asyncio.sleep(3), await client.nodes_manager.initialize()
        own = c.node_at(client.get_node_from_key("a").port)
        first, second = dict.fromkeys(n for seed in client.nodes_manager.startup_nodes.values() if (n := c.node_at(int(seed.port))) != own)
    print("it uses", own, "and would ask", [(c.node_at(int(n.port)), n.port) for n in client.nodes_manager.startup_nodes.values()])
    victim = second if "--control" in sys.argv else first
    if "--cut" in sys.argv:
        peers = ",".join(str(c.port(n) + 1) for n in c.names())
        for rule in f"--dport {c.port(victim) + 1}", f"-m owner --gid-owner {7000 + int(victim[-1])} -m multiport --dports {peers}", f"--sport {c.port(victim) + 1}":
            subprocess.run(f"iptables -A OUTPUT -p tcp {rule} -j DROP".split(), check=True)
    else:
        c.procs[victim].send_signal(signal.SIGSTOP)
    await asyncio.sleep(float(os.environ.get("WAIT", 5)))
    await client.set("k{west/u1}", 2)
    admin = c.conn(own)
    print("closed:", [admin("CLIENT", "KILL", "ID", i) for i in re.findall(r"(?m)^id=(\d+) .*redis-py", admin("CLIENT", "LIST"))])
    served = 0
    for _ in range(8):
        await asyncio.sleep(1)
        try:
            await asyncio.wait_for(client.set("k{west/u1}", 3), 3)
            served, outcome = served + 1, "OK"
        except Exception as error:
            outcome = repr(error)[:110]
        print(c.node_at(client.get_node_from_key("a").port), outcome, "; a standalone client at", own, "gets", c.conn(own)("SET", "k{west/u1}", 4), flush=True)
    return served < 5

def redis_port(c):
    conn = c.conn("west-1")
    conn("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    return conn("CLUSTER", "SLOTS")[0][2][1]

isolate("-n")
with real(regions=("west", "east"), shards=int(next((a[9:] for a in sys.argv if a.startswith("--shards=")), 1))) as c:
    c.writable("west-1"), time.sleep(3)
    sys.exit(asyncio.run(main(c)))
