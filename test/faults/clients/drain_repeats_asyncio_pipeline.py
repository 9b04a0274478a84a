"""clients.md: a drained node closes each connection so that "a resend repeats nothing". But a cluster pipeline spans nodes. When one of them closes,
redis-py's asyncio client sends again every command whose reply was an error, nil or 0, on the other nodes too.
Default settings, one caller, no fault. After a node has been replaced, one pipeline debits 500 from each of 30 balances of 500.
Needs redis-py 7.4. --control replaces no node."""
from lib.dev import *
import asyncio, collections, redis.asyncio


async def main(c):
    victim, other = c.nodes("us-west")[:2]
    client = redis.asyncio.RedisCluster(host="127.0.0.1", port=int(other["addr"].split(":")[1]))
    keys = [f"balance:{{us-west/u{i}}}" for i in range(30)]
    for key in keys:
        await client.set(key, 500)
    if "--control" not in sys.argv:
        c.fault("spawn", "us-west")
        order = [c.binary, "nodes", "replace", victim["name"], c.nodes("us-west")[-1]["name"], "--addr", other["addr"]]
        until_answered(lambda: Error(r.stderr) if (r := subprocess.run(order, capture_output=True, text=True)).returncode else "", 60, "no replacement")
    await asyncio.sleep(3)
    pipe = client.pipeline()
    for key in keys:
        pipe.decrby(key, 500)
    print("the pipeline raised nothing, and gave", dict(collections.Counter(await pipe.execute())))
    await client.aclose()
    return [int(b) for b in Conn(other["addr"])("MGET", *keys)]


with cluster("--port", "0", "--memory", "128MiB") as c:
    time.sleep(3)
    balances = asyncio.run(main(c))
    print(f"{sum(b < 0 for b in balances)} of {len(balances)} users were debited twice")
    sys.exit(any(balances))
