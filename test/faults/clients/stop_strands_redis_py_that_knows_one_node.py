"""One redis.RedisCluster on its defaults, with a thread for each request (or, with --single, one thread; with --aio, asyncio). Its node gets SIGTERM and stays
down, while the region's two other nodes serve. No node is replaced. The client must go on. --control stops another node. --shards=N (1). --rolling restarts nodes first. --v070 uses that release."""
from lib.real import *
import asyncio, collections, random, redis, redis.asyncio

def key(): return f"n:{{west/u{random.randrange(50)}}}"
def blocking():
    global client
    client = redis.RedisCluster(host="127.0.0.1", port=c.port("west-1"))
    def request():
        try:
            client.get(key()) if random.random() < 0.5 else client.incr(key())
            served.append(time.time())
        except Exception as error:
            errors[str(error)[-60:]] += 1
    while not done.wait(random.expovariate(60)):
        request() if "--single" in sys.argv else threading.Thread(target=request, daemon=True).start()

async def aio():
    global client
    client = await redis.asyncio.RedisCluster(host="127.0.0.1", port=c.port("west-1"))
    while not done.is_set():
        await asyncio.sleep(0.02)
        try:
            await client.incr(key()), served.append(time.time())
        except Exception as error:
            errors[str(error)[-60:]] += 1

shards = int(next((a[9:] for a in sys.argv if a.startswith("--shards=")), 1))
with real("0afbe02d" if "--v070" in sys.argv else None, regions=("west", "east"), shards=shards) as c:
    c.writable("west-1"), time.sleep(3)
    done, served, errors = threading.Event(), [], collections.Counter()
    threading.Thread(target=(lambda: asyncio.run(aio())) if "--aio" in sys.argv else blocking, daemon=True).start()
    time.sleep(3)
    for i in range(6 if "--rolling" in sys.argv else 0):  # ordinary restarts first, until its map happens to name one node
        if len(client.nodes_manager.startup_nodes) == 1:
            break
        n = c.node_at(client.get_node_from_key("any").port)
        c.stop(n), c.start(n), c.ready(n), time.sleep(1)
        print("restarted", n, list(client.nodes_manager.startup_nodes), flush=True)
    own = c.node_at(client.get_node_from_key("any").port)
    print("it uses", own, "and knows", list(client.nodes_manager.startup_nodes))
    other = next(n for n in c.regions["west"] if n != own)
    c.stop(other if "--control" in sys.argv else own)
    time.sleep(7), done.set()
    idle = time.time() - served[-1]
    need(c.writable(own if "--control" in sys.argv else other)["west"] == 12, "the region does not serve")
    print(f"the last request was served {idle:.1f} s ago; errors: {dict(errors)}; it knows {list(client.nodes_manager.startup_nodes)}")
    sys.exit(idle > 2)
