"""redis-py's asyncio client gives the sending of a whole pipeline one socket_timeout, and then sends it all again. A node whose disk has under 1 GiB to
spare keeps no batch there, and if it holds the sender up instead, orders are appended several times. Here they are 240 MB, with socket_timeout=5.
Each must be there just if it was confirmed. Needs root and redis-py. --control sets no timeout. --small sends 4 MB, of which none may be refused."""
from lib.real import *
import asyncio, collections, redis.asyncio

isolate("-m")
ORDERS, USERS = 1000 if "--small" in sys.argv else 60_000, 100


async def timed_send(connection, command, *rest, send=redis.asyncio.Connection.send_packed_command, **options):
    start = time.monotonic()
    try:
        await send(connection, command, *rest, **options)
    finally:
        if len(command) > 100:
            print(f"sending took {time.monotonic() - start:.1f} s")


async def load(port):
    redis.asyncio.Connection.send_packed_command = timed_send
    client = redis.asyncio.Redis(host="127.0.0.1", port=port, socket_timeout=None if "--control" in sys.argv else 5)
    pipe, start, replies = client.pipeline(transaction=False), time.monotonic(), []
    for n in range(ORDERS):
        pipe.rpush(f"orders:{{west/u{n % USERS}}}", f"{n:04000}")
    try:
        replies = await pipe.execute(raise_on_error=False)
        outcome = dict(collections.Counter(str(r) if isinstance(r, Exception) else "confirmed" for r in replies))
    except redis.RedisError as error:
        outcome = repr(error)
    print(f"the pipeline took {time.monotonic() - start:.1f} s: {outcome}")
    return replies


scratch = tempfile.mkdtemp()
c = Real(build(scratch), scratch)
os.makedirs(c.data("west-1"))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m", "tmpfs", c.data("west-1")], check=True)
try:
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-2"), "the cluster did not start")
    time.sleep(3)
    replies = asyncio.run(load(c.port("west-1")))
    time.sleep(3)
    stored = [int(n) for n in until_answered(lambda: c.conn("west-2")("LRANGE", "orders:{west/u0}", 0, -1), 30, "no read")]
finally:
    c.close()
    subprocess.run(["umount", "-l", c.data("west-1")])
    shutil.rmtree(scratch, ignore_errors=True)
print(f"the first user has {len(stored)} orders, of which {len(stored) - len(set(stored))} are repeats")
need(len(stored) == len(set(stored)) and len(replies) == ORDERS, "the batch was sent again")
need(all("UNKNOWN" in str(replies[n]) or (n in stored) != isinstance(replies[n], Exception) for n in range(0, ORDERS, USERS)), "a reply was wrong")
need("--small" not in sys.argv or len(stored) == ORDERS // USERS, "a small batch was refused")
