"""A node's disk hangs while most of a redis-py batch waits for its turn. If those requests get no replies, redis-py with socket_timeout=5 sends the
batch again, and its credit is paid twice. Needs root, loop devices and redis-py. --control leaves the hang out."""
from lib.real import *
from lib.device import device
import collections, redis, threading

isolate("-m")
ORDERS = 6000
scratch = tempfile.mkdtemp()
c = Real(build(scratch), scratch)
balance = lambda: c.conn("west-2")("GET", "balance:{west/u0}")


def hang(disk):
    c.wait(lambda: balance() == "1", 30)
    time.sleep(1)
    disk.freeze("--control" not in sys.argv)
    found.set()


try:
    with device(c.data("west-1"), size=4 << 30) as disk:
        try:
            os.rmdir(c.data("west-1") + "/lost+found")
            c.init()
            c.start(*c.names())
            c.found()
            need(c.healthy("west-2"), "the cluster did not start")
            pipe, found = redis.Redis("127.0.0.1", c.port("west-1"), socket_timeout=5).pipeline(transaction=False), threading.Event()
            pipe.incr("balance:{west/u0}")
            for n in range(ORDERS):
                pipe.set(f"order:{{west/u{n % 100}}}", f"{n:04000}")
                if n % 4 == 0:  # which keeps the rest waiting
                    pipe.scan(0, match="order:{west/u0}*")
            threading.Thread(target=hang, args=(disk,), daemon=True).start()
            try:
                print("errors:", dict(collections.Counter(str(r) for r in pipe.execute(raise_on_error=False) if isinstance(r, Exception))))
            except redis.RedisError as error:
                print(repr(error))
            need(found.is_set(), "the trial is void: the batch ended before the hang")
            print("the user was credited 1, and has", last := until_answered(balance, 30, "no read"))
        finally:
            disk.freeze(False)
            c.close()
finally:
    shutil.rmtree(scratch, ignore_errors=True)
sys.exit(last != "1")
