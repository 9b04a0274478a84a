"""One redis.RedisCluster, on its defaults, is shared by a server's threads, one for each request. Each request replaces a list with the pipeline
DEL, RPUSH, RPUSH. The client's node gets SIGTERM. Every pipeline that returned without an error must leave its two elements.
--control stops no node. --v070 uses that release."""
from lib.real import *
import itertools, redis

def request(key):
    try:
        pipe = client.pipeline()
        pipe.delete(key), pipe.rpush(key, "a"), pipe.rpush(key, "b")
        confirmed[key] = pipe.execute()
    except redis.RedisError as error:
        errors.append(repr(error))

def serve():
    for n in itertools.takewhile(lambda _: not done.wait(0.04), itertools.count()):
        threads.append(threading.Thread(target=request, args=["cart:{west/u%d}:%d" % (n % 50, n)], daemon=True)), threads[-1].start()

with real("0afbe02d" if "--v070" in sys.argv else None, regions=("west", "east")) as c:
    c.writable("west-1"), time.sleep(3)
    client, confirmed, errors, threads, done = redis.RedisCluster(host="127.0.0.1", port=c.port("west-1")), {}, [], [], threading.Event()
    (server := threading.Thread(target=serve, daemon=True)).start()
    for _ in range(3):
        time.sleep(4)
        node = c.node_at(client.get_node_from_key("any").port)
        if "--control" not in sys.argv:
            c.stop(node), c.start(node), c.ready(node)
    done.set(), server.join(), [t.join(30) for t in threads]
    conn = c.conn("west-1")
    wrong = [(key, replies, has) for key, replies in confirmed.items() if (has := conn("LRANGE", key, 0, -1)) != ["a", "b"]]
    need(len(confirmed) > 100, "the trial is void")
    print(f"{len(confirmed)} pipelines confirmed, {len(errors)} errors {errors[:1]}, {len(wrong)} wrong (key, replies, list): {wrong[:4]}")
    sys.exit(bool(wrong))
