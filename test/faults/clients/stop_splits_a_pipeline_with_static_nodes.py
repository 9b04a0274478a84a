"""One redis.RedisCluster with dynamic_startup_nodes=False, as clients.md advises, is shared by a server's threads, one for each request. A request does a GET, or replaces a list
with the pipeline DEL, RPUSH, RPUSH. The client's node gets SIGTERM. Every pipeline that returned without an error must leave its two elements.
--control stops no node. --defaults leaves the setting out. --v070 uses that release."""
from lib.real import *
import itertools, random, redis

N = 2
def request(key):
    try:
        if random.random() < 0.5:
            return client.get(key)
        pipe = client.pipeline()
        pipe.delete(key)
        for i in range(N):
            pipe.rpush(key, i)
        confirmed[key] = pipe.execute()
    except redis.RedisError as error:
        errors.append(repr(error))

def serve():
    for n in itertools.takewhile(lambda _: not done.wait(random.expovariate(150)), itertools.count()):
        threads.append(threading.Thread(target=request, args=["cart:{west/u%d}:%d" % (n % 50, n)], daemon=True)), threads[-1].start()

with real("0afbe02d" if "--v070" in sys.argv else None, regions=("west", "east"), shards=2) as c:
    c.writable("west-1"), time.sleep(3)
    client = redis.RedisCluster(host="127.0.0.1", port=c.port("west-1"), dynamic_startup_nodes="--defaults" in sys.argv)
    confirmed, errors, threads, done = {}, [], [], threading.Event()
    (server := threading.Thread(target=serve, daemon=True)).start()
    for _ in range(6):
        time.sleep(2)
        node = c.node_at(client.get_node_from_key("any").port)
        if "--control" not in sys.argv:
            c.stop(node), c.start(node), c.ready(node)
    done.set(), server.join(), [t.join(30) for t in threads]
    conn = c.conn("west-1")
    wrong = [(key, replies[:3], len(has), has[:3]) for key, replies in confirmed.items() if (has := conn("LRANGE", key, 0, -1)) != [str(i) for i in range(N)]]
    need(len(confirmed) > 100, "the trial is void")
    print(f"{len(confirmed)} pipelines confirmed, {len(errors)} errors {errors[:1]}, {len(wrong)} wrong (key, first replies, length, first elements): {wrong[:4]}")
    sys.exit(bool(wrong))
