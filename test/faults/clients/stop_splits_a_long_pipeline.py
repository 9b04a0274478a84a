"""One redis.RedisCluster on its defaults, 12 shards, no node replaced. One thread polls with GET. Another sends one long pipeline (DEL, RPUSH 0, 100,000 GETs, RPUSH 1),
which begins about when the client's node gets SIGTERM. If it returns without an error, the list must be whole and in order. --control stops no node. --v070 uses that release."""
from lib.real import *
import faulthandler, redis

N = 100_000
def poll():
    while not done.wait(0.01):
        with contextlib.suppress(Exception):
            client.get("x{west/u1}")

with real("0afbe02d" if "--v070" in sys.argv else None, regions=("west", "east"), shards=12) as c:
    c.writable("west-1"), time.sleep(3)
    done, wrong = threading.Event(), 0
    for trial, delay in enumerate((0, 0.2, 0.4, 0.1, 0.6, 0.3)):
        client = redis.RedisCluster(host="127.0.0.1", port=c.port("west-1"))
        [client.get_node_from_key("any").redis_connection.connection_pool.release(k) for k in [client.get_node_from_key("any").redis_connection.connection_pool.get_connection() for _ in range(3)]]  # a warm pool
        trial or threading.Thread(target=poll, daemon=True).start()
        key, node = "list:{west/u%d}" % trial, c.node_at(client.get_node_from_key("any").port)
        (pipe := client.pipeline()).delete(key)
        pipe.rpush(key, 0)
        for i in range(N):
            pipe.get(f"{key}:{i}")
        pipe.rpush(key, 1)
        (stopper := threading.Thread(target=lambda: "--control" in sys.argv or c.stop(node))).start()
        time.sleep(delay)
        began = time.time()
        faulthandler.dump_traceback_later(50)
        try:
            replies = pipe.execute()
        except Exception as error:
            replies = None
            print("error", repr(error)[:200])
        faulthandler.cancel_dump_traceback_later()
        took = time.time() - began
        stopper.join()
        if "--control" not in sys.argv:
            c.start(node), c.ready(node), time.sleep(1)
        has = c.conn("west-1")("LRANGE", key, 0, -1)
        bad = replies is not None and has != ["0", "1"]
        print(f"delay {delay}: took {took:.1f} s, first replies {replies and replies[:3]}, last {replies and replies[-1]}, the list is {has}", "WRONG" * bad, flush=True)
        if wrong := wrong + bad:
            break
    sys.exit(bool(wrong))
