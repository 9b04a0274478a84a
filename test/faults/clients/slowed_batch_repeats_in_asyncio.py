"""limits.md says of a batch "Slowed. Nothing fails, however large", and clients.md that timeouts of 2 s or more will do. But redis-py's asyncio client
gives the sending of a whole pipeline one socket_timeout, and then by default sends it all again. With socket_timeout=5, a load of 60,000 orders of 4 kB
is slowed past that, and orders are appended several times. No fault is needed. Needs redis-py.
--control sets no timeout. --valkey sends the same, with the timeout, to valkey-server."""
from lib.real import *
import asyncio, redis.asyncio

ORDERS, USERS = 60_000, 100


async def load(port):
    client = redis.asyncio.Redis(host="127.0.0.1", port=port, socket_timeout=None if "--control" in sys.argv else 5)
    pipe, start = client.pipeline(transaction=False), time.monotonic()
    for n in range(ORDERS):
        pipe.rpush(f"orders:{{west/u{n % USERS}}}", f"{n:04000}")
    try:
        outcome = f"{sum(isinstance(r, Exception) for r in await pipe.execute(raise_on_error=False))} errors"
    except redis.RedisError as error:
        outcome = repr(error)
    print(f"the pipeline took {time.monotonic() - start:.1f} s: {outcome}")


def check(port):
    asyncio.run(load(port))
    time.sleep(6)
    stored = until_answered(lambda: Conn(f"127.0.0.1:{port}")("LRANGE", "orders:{west/u0}", 0, -1), 30, "no read")
    print(f"the first user was sent {ORDERS // USERS} orders, and has {len(stored)}, of which {len(stored) - len(set(stored))} are repeats")
    sys.exit(len(stored) != len(set(stored)))


if "--valkey" in sys.argv:
    server = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", "14199", "--save", ""], stdout=subprocess.DEVNULL)
    try:
        time.sleep(1)
        check(14199)
    finally:
        server.kill()
with real() as c:
    time.sleep(3)
    check(c.port("west-1"))
