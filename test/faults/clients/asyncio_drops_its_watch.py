"""When a pipeline of redis-py's asyncio cluster client meets a broken connection, the client closes its sound ones too. Another task's transaction
then goes on without its WATCH, and overwrites a confirmed deposit. --valkey shows the same on Valkey. --control breaks nothing."""
from lib.valkey import *
import asyncio, redis.asyncio

key = "balance:{us-west/u42}"


async def main(port):
    client = redis.asyncio.RedisCluster(host="127.0.0.1", port=port, decode_responses=True)
    await client.set(key, 100)
    async with client.pipeline(transaction=True) as tx:
        await tx.watch(key)
        balance = int(await tx.get(key))
        await client.incrby(key, 50)  # on a second connection, which is then idle
        if "--control" not in sys.argv:
            client.get_node_from_key(key)._free[0]._writer.get_extra_info("socket").shutdown(socket.SHUT_RDWR)
        await client.pipeline().get(key).get(key).execute()
        tx.multi()
        tx.set(key, balance - 30)
        try:
            outcome = await tx.execute()
        except redis.RedisError as error:
            outcome = repr(error)
    print(f"EXEC gave {outcome}; the balance is {(last := await client.get(key))}, and should be 150")
    await client.aclose()
    return last != "150"


isolate("-n")
with either_server() as port:
    sys.exit(asyncio.run(main(port)))
