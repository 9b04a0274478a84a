"""limits.md says "A batch from redis-py is slowed without holding up its sender". But a connection spools nothing while a SCAN waits for the requests before it.
redis-py's asyncio client, with socket_timeout=5, sends one credit and 12,000 orders of 4 kB, with a SCAN of one user's keys after every 20th. The sending
times out, and the credit is paid four times. No fault is needed, and the disk has room. Needs redis-py.
--control leaves the SCANs out. --valkey sends the same, with them, to valkey-server."""
from lib.real import *
import asyncio, redis.asyncio


async def load(port):
    pipe, start = redis.asyncio.Redis(host="127.0.0.1", port=port, socket_timeout=5).pipeline(transaction=False), time.monotonic()
    pipe.incr("balance:{us-west/u0}")
    for n in range(12_000):
        pipe.set(f"order:{{us-west/u{n % 100}}}", f"{n:04000}")
        if n % 20 == 0 and "--control" not in sys.argv:
            pipe.scan(0, match=f"order:{{us-west/u{n % 100}}}*")
    try:
        outcome = f"{sum(isinstance(r, Exception) for r in await pipe.execute(raise_on_error=False))} errors"
    except redis.RedisError as error:
        outcome = repr(error)
    print(f"the pipeline took {time.monotonic() - start:.1f} s: {outcome}")


def check(addr):
    asyncio.run(load(int(addr.split(":")[1])))
    print("the user was credited 1, and has", balance := until_answered(lambda: Conn(addr)("GET", "balance:{us-west/u0}"), 30, "no read"))
    sys.exit(balance != "1")


if "--valkey" in sys.argv:
    server = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", "14199", "--save", ""], stdout=subprocess.DEVNULL)
    try:
        time.sleep(1)
        check("127.0.0.1:14199")
    finally:
        server.kill()
with cluster() as c:
    time.sleep(2)
    check(c.nodes("us-west")[0]["addr"])
