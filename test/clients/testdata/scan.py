"""Scans through redis-py's cluster client, for the test in the folder above.

Usage: scan.py cluster HOST PORT. Each line of input is a pattern, and is answered with the keys of scan_iter.
With SCAN_WITH=asyncio it uses that client, and with SCAN_WITH=one only the last of the primaries.
"""

import asyncio
import os
import sys

import redis.asyncio

_, host, port = sys.argv[1:]
way = os.environ.get("SCAN_WITH")


async def with_asyncio() -> None:
    client = redis.asyncio.RedisCluster(host=host, port=int(port), decode_responses=True)
    await client.initialize()
    for line in sys.stdin:
        print(*[key async for key in client.scan_iter(line.strip())], flush=True)


if way == "asyncio":
    asyncio.run(with_asyncio())
else:
    client = redis.RedisCluster(host=host, port=int(port), decode_responses=True)
    targets = {"target_nodes": client.get_primaries()[-1]} if way == "one" else {}
    for line in sys.stdin:
        print(*client.scan_iter(line.strip(), **targets), flush=True)
