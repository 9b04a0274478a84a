"""limits.md: a redis-py batch that cannot wait on the disk is refused only if 8 MiB more are not enough. Several loaders
with no timeout send to a node with under 1 GiB free. Arguments: loaders, MB each. --sound leaves the disk alone. --control has only 40 loaders."""
from lib.real import *
import collections, redis
isolate("-m")
LOADERS, MB = map(int, [a for a in sys.argv[1:] if a.isdigit()] or ((40, 3) if "--control" in sys.argv else (150, 3)))
scratch = tempfile.mkdtemp()
c = Real(build(scratch), scratch, regions=("west", "east"))
os.makedirs(c.data("west-1"))
"--sound" in sys.argv or subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m", "tmpfs", c.data("west-1")], check=True)
outcomes, others, wrong, gate, done = collections.Counter(), collections.Counter(), [], threading.Barrier(LOADERS), threading.Event()


def load(i):
    client = redis.Redis(host="127.0.0.1", port=c.port("west-1"), socket_timeout=None)
    client.ping()
    pipe = client.pipeline(transaction=False)
    for n in range(MB * 125):
        pipe.set(f"cart:{{west/u{i}-{n % 20}}}", "x" * 8000).incr(f"n:{{west/u{i}-{n % 20}}}")
    gate.wait()
    try:
        replies = pipe.execute(raise_on_error=False)
    except redis.RedisError as error:
        replies = [error] * 2
    outcomes.update(str(r) if isinstance(r, Exception) else "ok" for r in replies)
    ran, unknown = sum(isinstance(r, int) for r in replies[1::2]), sum("UNKNOWN" in str(r) for r in replies[1::2])
    time.sleep(2)
    got = sum(int(v or 0) for v in until_answered(lambda: c.conn("west-2").pipeline([("GET", f"n:{{west/u{i}-{n}}}") for n in range(20)]), 30, "no read"))
    ran <= got <= ran + unknown or wrong.append((i, ran, got))


def neighbour():
    conn = c.conn("west-1")
    conn.sock.settimeout(60)
    while not done.wait(0.02):
        others.update(r if isinstance(r, Error) else "ok" for r in [conn("SET", "page:{west/other}", "y" * 40000), conn("GET", "page:{west/other}")])


try:
    c.init(), c.start(*c.names()), c.found()
    need(c.healthy("west-2"), "the cluster did not start")
    time.sleep(3)
    threading.Thread(target=neighbour, daemon=True).start()
    threads, began = [threading.Thread(target=load, args=(i,)) for i in range(LOADERS)], time.monotonic()
    [t.start() for t in threads], [t.join() for t in threads], done.set()
    print(f"{time.monotonic() - began:.0f} s; loaders: {dict(outcomes)}\nanother user: {dict(others)}\nwrong counts: {wrong}")
finally:
    c.close()
    "--sound" in sys.argv or subprocess.run(["umount", "-l", c.data("west-1")])
    shutil.rmtree(scratch, ignore_errors=True)
sys.exit(bool(wrong) or MB < 8 and len(outcomes) > 1)
