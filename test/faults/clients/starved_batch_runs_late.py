"""As starved_batch_repeats.py, but the client does not retry. Its pipeline sets 5,000 orders to "paid", and may time out while the node keeps it waiting. It
closes the connection, and then sets some of those orders to "shipped", one by one, which is confirmed. The closed connection's batch must not overwrite those.
No fault. Needs redis-py. --control leaves the jobs out, and --valkey runs it all on Valkey."""
from lib.real import *
import concurrent.futures

need_library("redis-py", sys.executable, "-c", "import redis")
import redis, redis.backoff, redis.retry

given = [a for a in sys.argv[1:] if a[0] != "-"]
JOBS, TIMEOUT = given + ["6", "2"][len(given):]
USERS, ROUNDS, DOCUMENTS = 5000, 3, 10


def key(kind, job, u):
    return f"{kind}:{{us-west/job{job}-{u % DOCUMENTS}}}"


def back_up(port, job):
    pipe = redis.Redis(port=port).pipeline(transaction=False)
    for u in range(400):
        pipe.incr(key("version", job, u)).copy(key("document", job, u), key("backup", job, u), replace=True)
    pipe.execute(raise_on_error=False)


def order(batch, u):
    return f"order:{{us-west/{batch}-{u}}}"


def pay_and_ship(port, batch):
    client = redis.Redis(port=port, socket_timeout=float(TIMEOUT), retry=redis.retry.Retry(redis.backoff.NoBackoff(), 0))
    pipe, shipped = client.pipeline(transaction=False), []
    for u in range(USERS):
        pipe.set(order(batch, u), "paid")
    with contextlib.suppress(redis.TimeoutError):
        pipe.execute(raise_on_error=False)
    for u in range(USERS - 1, 0, -250):
        with contextlib.suppress(redis.RedisError):
            client.set(order(batch, u), "shipped")
            shipped.append(u)
    return shipped


@contextlib.contextmanager
def server():
    if "--valkey" not in sys.argv:
        with cluster("--shards", "4", "--memory", "128MiB") as c:
            time.sleep(3)
            yield int(c.nodes("us-west")[0]["addr"].split(":")[1])
        return
    with tempfile.TemporaryDirectory() as folder:
        valkey = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", "7000", "--bind", "127.0.0.1", "--save", ""], cwd=folder, stdout=subprocess.DEVNULL)
        try:
            until_answered(lambda: Conn("127.0.0.1:7000")("PING"), 10, "Valkey did not start")
            yield 7000
        finally:
            valkey.kill()


with server() as port, concurrent.futures.ThreadPoolExecutor(32) as pool:
    jobs = range(0 if "--control" in sys.argv else int(JOBS))
    Conn(f"127.0.0.1:{port}").load((("SET", key("document", j, u), noise(100_000)) for j in jobs for u in range(DOCUMENTS)), 5)
    for turn in range(ROUNDS):
        running, shipments = [pool.submit(back_up, port, j) for j in jobs], {}
        for batch in range(3 * turn, 3 * turn + 3):
            time.sleep(0.4)
            shipments[batch] = pool.submit(pay_and_ship, port, batch)
        concurrent.futures.wait([*running, *shipments.values()])
        time.sleep(3)
        reads = [("GET", order(batch, u)) for batch, done in shipments.items() for u in done.result()]
        found = until_answered(lambda: Conn(f"127.0.0.1:{port}").pipeline(reads), 20, "no reads")
        print(f"of {len(found)} orders that were confirmed as shipped, {found.count('paid')} are paid", flush=True)
        need("paid" not in found, "a closed connection's batch overwrote later writes")
