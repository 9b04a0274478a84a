"""Shops through redis-py, for the test in the folder above.

Usage: shop.py standalone|cluster HOST PORT. Each line of input names a user,
and is answered with that user's final balance, or with an error.
"""

import sys

import redis

mode, host, port = sys.argv[1:]
connect = redis.RedisCluster if mode == "cluster" else redis.Redis
client = connect(host=host, port=int(port))


def shop(user):
    balance, cart, order = (f"{name}:{{{user}}}" for name in ("balance", "cart", "order"))
    # A transaction alone would not refresh the slot map; see docs/using/clients.md.
    client.hgetall(cart)
    with client.pipeline(transaction=True) as tx:
        tx.set(balance, 700, nx=True).hset(cart, "kettle", 1).execute()
    for _ in range(2):
        client.execute_command(
            "HS.DO", balance, "ONCE", "o-7", "RUN",
            4, "HS.REQUIRE", balance, ">=", 300,
            3, "DECRBY", balance, 300,
            3, "SET", order, "kettle",
            2, "DEL", cart,
        )
    return client.get(balance).decode()


for line in sys.stdin:
    try:
        print(shop(line.strip()), flush=True)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        print("error", repr(error), flush=True)
