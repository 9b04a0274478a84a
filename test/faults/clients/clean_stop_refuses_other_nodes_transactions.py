"""deploying.md: when a node stops cleanly, other nodes' clients see no error. A redis-py cluster client sends plain transactions to its one node.
Another node, where some other cluster client once ran a WATCH, long since ended, gets SIGTERM.
--control stops no node. Needs redis-py 7.4."""
from lib.dev import *
import collections, redis

with cluster("--memory", "128MiB", "--shards", "6") as c:
    time.sleep(4)
    keys = [f"balance:{{us-west/u{i}}}" for i in range(200)]
    client = redis.RedisCluster(host="127.0.0.1", port=int(c.nodes("us-west")[0]["addr"].split(":")[1]))
    own = client.get_node_from_key(keys[0])
    leaders = (f"{claim[2][0]}:{claim[2][1]}" for claim in c.conn("us-west")("CLUSTER", "SLOTS"))
    other = next(addr for addr in leaders if addr != own.name)
    watcher = Conn(other)
    need(any(watcher.pipeline([("WATCH", key), ("UNWATCH",)]) == ["OK", "OK"] for key in keys), "the trial is void: no WATCH ran")
    watcher("QUIT")
    outcomes, end = collections.Counter(), time.monotonic() + 12

    def pay(key):
        while time.monotonic() < end:
            try:
                client.pipeline(transaction=True).incr(key).execute()
                outcomes["ok"] += 1
            except redis.RedisError as error:
                outcomes[str(error)] += 1

    threads = [threading.Thread(target=pay, args=[key]) for key in keys if client.get_node_from_key(key).name == own.name][:20]
    for thread in threads:
        thread.start()
    time.sleep(3)
    if "--control" not in sys.argv:
        os.kill(next(n for n in c.nodes("us-west") if other in n.values())["pid"], signal.SIGTERM)
    for thread in threads:
        thread.join()
    print(dict(outcomes))
    sys.exit(set(outcomes) != {"ok"})
