"""A clean restart of its node, while it is idle, makes redis-py's asyncio cluster client debit twice, with no error.
Its one pooled connection is stale. In its next burst, a pipeline meets that, and so closes the new connections of all other tasks.
--slow has another task take 0.3 s of each turn of the event loop.
--control restarts nothing. --valkey runs it on Valkey Cluster, which closes the idle connection. Needs redis-py 7.4."""
from lib.valkey import *
import asyncio, redis.asyncio

KEYS = [f"balance:{{us-west/u{i}}}" for i in range(30)]


async def trial(port, restart):
    client = redis.asyncio.RedisCluster(host="127.0.0.1", port=port)
    for key in KEYS:
        await client.set(key, 100)
    if "--control" not in sys.argv:
        await asyncio.to_thread(restart, client.get_node_from_key(KEYS[0]))

    async def debit(key):
        await client.pipeline().decrby(key, 10).execute()

    async def compute():
        while "--slow" in sys.argv:
            time.sleep(0.3)
            await asyncio.sleep(0)

    computing = asyncio.create_task(compute())
    errors = [e for e in await asyncio.gather(*map(debit, KEYS), return_exceptions=True) if e]
    computing.cancel()
    await asyncio.sleep(1)
    twice = sum([int(await client.get(key)) < 90 for key in KEYS])
    print(f"{twice} of {len(KEYS)} users were debited twice, and {len(errors)} got an error: {set(map(repr, errors))}", flush=True)
    return twice > 0


def restart(own):
    node = next(n for n in c.nodes("us-west") if own.name in n.values())
    os.kill(node["pid"], signal.SIGTERM)
    while os.path.exists(f"/proc/{node['pid']}"):
        time.sleep(0.1)
    time.sleep(0.5)
    c.fault("start", node["name"])
    c.await_ready()
    time.sleep(2)


if "--valkey" in sys.argv:
    with replicated_valkey() as v:
        sys.exit(asyncio.run(trial(v.ports[0], lambda own: v.ask(own.port, "CLIENT", "KILL", "TYPE", "normal"))))
with cluster("--memory", "128MiB", "--shards", "6") as c:
    time.sleep(4)
    sys.exit(asyncio.run(trial(int(c.nodes("us-west")[0]["addr"].split(":")[1]), restart)))
