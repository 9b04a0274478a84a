"""One busy process has a cluster client of redis-py on its defaults: a thread for each request, or with --aio a task. The region's three nodes are replaced,
and the old ones stopped cleanly, the client's own last. It must go on. --control leaves one old node running."""
from lib.dev import *
import asyncio, collections, random, redis, redis.asyncio

def note(error):
    errors[str(error)[-50:]] += 1

def blocking():
    global client
    client = redis.RedisCluster(host="127.0.0.1", port=port(old[0]))
    def request(key):
        try:
            client.get(key) if random.random() < 0.5 else client.pipeline().incr(key).incr(key).execute()
            served.append(time.time())
        except Exception as error:
            note(error)
    while not done.wait(random.expovariate(150)):
        threading.Thread(target=request, args=[f"n:{{us-west/u{random.randrange(50)}}}"], daemon=True).start()

async def aio():
    global client
    client, tasks = await redis.asyncio.RedisCluster(host="127.0.0.1", port=port(old[0])), []
    async def request(key):
        try:
            await (client.get(key) if random.random() < 0.5 else client.pipeline().incr(key).incr(key).execute())
            served.append(time.time())
        except Exception as error:
            note(error)
    while not done.is_set():
        await asyncio.sleep(random.expovariate(150))
        tasks.append(asyncio.create_task(request(f"n:{{us-west/u{random.randrange(50)}}}")))

with cluster("--memory", "128MiB", "--shards", "3") as c:
    time.sleep(4)
    old, port = c.nodes("us-west"), lambda node: int(node["addr"].split(":")[1])
    done, served, errors = threading.Event(), [], collections.Counter()
    threading.Thread(target=(lambda: asyncio.run(aio())) if "--aio" in sys.argv else blocking, daemon=True).start()
    c.fault("spawn", "us-west", "us-west", "us-west")
    time.sleep(3)
    for verb, nodes in ("add", c.nodes("us-west")[3:]), ("drain", old):
        subprocess.run([c.binary, "nodes", verb, *(n["name"] for n in nodes), "--addr", old[0]["addr"]], check=True, capture_output=True)
    own = client.get_node_from_key("any").port
    for node in sorted(old, key=lambda n: own in (port(n), port(n) + 10_000))["--control" in sys.argv:]:
        os.kill(node["pid"], signal.SIGTERM), time.sleep(3)
    time.sleep(10), done.set()
    print(f"the last request was served {time.time() - served[-1]:.1f} s ago; errors: {dict(errors)}; it knows {list(client.nodes_manager.startup_nodes)}")
    sys.exit(time.time() - served[-1] > 2)
