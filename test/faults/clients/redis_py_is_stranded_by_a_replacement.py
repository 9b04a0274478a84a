"""redis-py's cluster client learns of new nodes only when its own node closes a connection that it is using. So it is stranded if
all the nodes that it knows are replaced, and stop while it is idle. --control leaves one of the old nodes running. Needs redis-py 7.4."""
from lib.dev import *
import redis

with cluster("--memory", "128MiB", "--shards", "3") as c:
    time.sleep(4)
    old = c.nodes("us-west")
    client = redis.RedisCluster(host="127.0.0.1", port=int(old[0]["addr"].split(":")[1]))
    c.fault("spawn", "us-west", "us-west", "us-west")
    time.sleep(3)
    for verb, nodes in ("add", c.nodes("us-west")[3:]), ("drain", old):
        subprocess.run([c.binary, "nodes", verb, *(n["name"] for n in nodes), "--addr", old[0]["addr"]], check=True, capture_output=True)
    for i in range(100):
        client.incr(f"n:{{us-west/u{i}}}")
    for node in old["--control" in sys.argv:]:
        os.kill(node["pid"], signal.SIGTERM)
    time.sleep(8)
    try:
        print("it goes on:", client.incr("n:{us-west/u0}"))
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        sys.exit(f"it is stranded: {error}")
