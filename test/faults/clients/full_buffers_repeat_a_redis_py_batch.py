"""limits.md: "A batch from redis-py is slowed without holding up its sender". But a connection in the line for the budget spools almost nothing.
Here three exports read their replies slowly but steadily, and redis-py's asyncio client, with socket_timeout=5, sends one batch of 60 MB with short
replies. Its send times out, and it sends again the orders that have run. No fault is needed, and the disk has room. Needs redis-py.
--control leaves the exports out. --valkey sends the same to valkey-server. --blocking takes the plain client, which passes."""
from lib.real import *
import asyncio, redis, redis.asyncio

ORDERS, USERS, SIZE = int(os.environ.get("ORDERS", 20_000)), 100, int(os.environ.get("SIZE", 3000))


def load(port):
    client = (redis if "--blocking" in sys.argv else redis.asyncio).Redis(host="127.0.0.1", port=port, socket_timeout=5)
    pipe, start = client.pipeline(transaction=False), time.monotonic()
    for n in range(ORDERS):
        pipe.rpush(f"orders:{{west/u{n % USERS}}}", f"{n:0{SIZE}}")
    try:
        replies = pipe.execute(raise_on_error=False)
        outcome = f"{sum(isinstance(r, Exception) for r in (replies if '--blocking' in sys.argv else asyncio.run(replies)))} errors"
    except redis.RedisError as error:
        outcome = repr(error)
    print(f"the pipeline took {time.monotonic() - start:.1f} s: {outcome}")


def check(port, fills):
    connect, done = lambda: Conn(f"127.0.0.1:{port}"), threading.Event()
    conn = connect()
    until_answered(lambda: conn("SET", "doc:{west/d}", "x" * 20_000), 20, "no write")

    def export():
        sock = connect().sock
        sock.settimeout(None)
        sock.sendall(b"GET doc:{west/d}\r\n" * 5000)
        while not done.wait(0.1):
            sock.recv(100_000)  # 1 MB/s

    for _ in range(0 if "--control" in sys.argv else 3):
        threading.Thread(target=export, daemon=True).start()
    time.sleep(3)
    if fills:
        need(int(re.search(r"client_buffered_bytes:(\d+)", conn("INFO", "clients"))[1]) > 120 << 20, "the trial is void: the buffers did not fill")
    load(port)
    done.set()
    time.sleep(6)
    stored = until_answered(lambda: connect()("LRANGE", "orders:{west/u0}", 0, -1), 30, "no read")
    print(f"the first user was sent {ORDERS // USERS} orders, and has {len(stored)}, of which {len(stored) - len(set(stored))} are repeats")
    sys.exit(len(stored) != len(set(stored)))


if "--valkey" in sys.argv:
    server = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", "14199", "--save", ""], stdout=subprocess.DEVNULL)
    try:
        time.sleep(1)
        check(14199, False)
    finally:
        server.kill()
with real() as c:
    time.sleep(3)
    check(c.port("west-1"), "--control" not in sys.argv)
