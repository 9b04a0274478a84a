"""Four worker processes on one host each have a redis.RedisCluster on its defaults, and each sends a request every 0.7 s. The region's three nodes are replaced,
and the old ones stopped cleanly, the workers' own last. Every worker must go on. --control has one worker."""
from lib.dev import *
import redis, multiprocessing as mp

def work(i, port):
    client, last = redis.RedisCluster(host="127.0.0.1", port=port), None
    own.value = client.get_node_from_key("any").port
    while not done.wait(0.7 - (time.time() - 0.7 * i / 4) % 0.7):
        try:
            last = client.incr(f"n:{{us-west/u{i}}}")
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            last = f"stranded: {error}"
    results.put(last)

with cluster("--memory", "128MiB", "--shards", "3") as c:
    time.sleep(4)
    old, x = c.nodes("us-west"), mp.get_context("fork")
    port = lambda node: int(node["addr"].split(":")[1])
    own, done, results = x.Value("i", 0), x.Event(), x.Queue()
    workers = [x.Process(target=work, args=(i, port(old[0])), daemon=True) for i in range(1 if "--control" in sys.argv else 4)]
    [w.start() for w in workers]
    c.fault("spawn", "us-west", "us-west", "us-west")
    time.sleep(3)
    for verb, nodes in ("add", c.nodes("us-west")[3:]), ("drain", old):
        subprocess.run([c.binary, "nodes", verb, *(n["name"] for n in nodes), "--addr", old[0]["addr"]], check=True, capture_output=True)
    for node in sorted(old, key=lambda n: own.value in (port(n), port(n) + 10_000)):
        os.kill(node["pid"], signal.SIGTERM), time.sleep(3)
    time.sleep(12), done.set()
    print(own.value, [n["addr"] for n in old], *(lasts := [results.get(timeout=60) for _ in workers]), sep="\n")
    sys.exit(not all(isinstance(last, int) for last in lasts))
