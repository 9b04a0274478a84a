"""send.py for redis-py's asyncio clients. Each batch is a task of its own."""

import asyncio
import json
import sys

import redis.asyncio

mode, host, port = sys.argv[1:]
# The library lets some failures of a closed connection through as they are.
ERRORS = (redis.RedisError, redis.exceptions.RedisClusterException, OSError, RuntimeError, AttributeError, TypeError)


def describe(error):
    return str(error).split("caused error: ")[-1]


async def pipeline(client, commands):
    try:
        if len(commands) == 1:
            await client.execute_command(*commands[0])
        else:
            pipe = client.pipeline(transaction=False)
            for words in commands:
                pipe.execute_command(*words)
            await pipe.execute()
    except ERRORS as error:
        return [describe(error) if len(commands) == 1 else f"a command gave {describe(error)}"] * len(commands)
    return ["ok"] * len(commands)


async def transaction(client, batch):
    outcome = "unsent"
    try:
        async with client.pipeline(transaction=True) as tx:
            await tx.watch(batch["Watch"])
            if batch["Spoil"]:
                await tx.incr(batch["Watch"])
            await asyncio.sleep(batch["ThinkMillis"] / 1000)
            tx.multi()
            for words in batch["Commands"]:
                tx.execute_command(*words)
            outcome = None
            await tx.execute()
    except redis.WatchError as error:
        return "conflict" if "changed" in str(error) else describe(error)
    except ERRORS as error:
        return outcome or describe(error)
    return "ok"


async def answer(client, batch):
    outcomes = [await transaction(client, batch)] if batch["Watch"] else await pipeline(client, batch["Commands"])
    print(json.dumps({"ID": batch["ID"], "Outcomes": outcomes}), flush=True)


async def main():
    client = (redis.asyncio.RedisCluster if mode == "cluster" else redis.asyncio.Redis)(host=host, port=int(port))
    await client.initialize()
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer(client, json.loads(line)))


asyncio.run(main())
