"""No fault. Workers of redis-py poll a queue in us-west with `BLPOP queue 0.01`, one in each region. None may get an error.
--control gives BLPOP a timeout that never comes."""
import collections, random, redis
from lib.dev import *

TIMEOUT = 0 if "--control" in sys.argv else 0.01
with cluster("--shards", "2", "--memory", "128MiB") as c:
    def client(region):
        host, port = c.nodes(region)[0]["addr"].rsplit(":", 1)
        return redis.Redis(host=host, port=int(port))

    def work(key, region):
        own = client(region)
        while not done.is_set():
            try:
                seen[region, "job" if own.blpop(key, TIMEOUT) else "nil"] += 1
            except redis.RedisError as error:
                if not done.is_set():
                    seen[region, f"ERROR {error}"] += 1

    def produce(key):
        own, end = client("us-west"), time.time() + 30
        while time.time() < end:
            time.sleep(random.expovariate(4)), own.rpush(key, "job")

    time.sleep(3)
    keys, seen, done = [f"jobs:{{us-west/q{i}}}" for i in range(6)], collections.Counter(), threading.Event()
    for key in keys:
        client("us-west").execute_command("HS.MOVE", key, "us-west", "PIN")
        for region in "us-west", "us-east", "eu-west", "eu-north":
            threading.Thread(target=work, args=(key, region), daemon=True).start()
    producers = [threading.Thread(target=produce, args=(key,)) for key in keys]
    [t.start() for t in producers], [t.join() for t in producers], time.sleep(2), done.set()
    for what in sorted(seen):
        print(*what, seen[what])
    sys.exit(any(what.startswith("ERROR") for _, what in seen))
