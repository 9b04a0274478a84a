"""The new release's container is started on a node's volume while that of v0.3.0 still runs (it has a /dev/shm and ports of
its own, as any container does). It should be refused and change nothing. It moves the live store's files away before it looks at the lock.
--same: the second process is of the old release too.  --control: there is no second process."""
from lib.real import *

isolate("-m", "-n")
with real("30c2e6e", regions=("west", "east"), shards=2) as c:
    old, new = c.binary, build(c.dir)
    confirmed = []

    def write(rounds):
        for _ in range(rounds):
            keys = [f"order{len(confirmed) + i}:{{west/u{i}}}" for i in range(10)]
            with contextlib.suppress(OSError, StopIteration):
                replies = c.conn(next(n for n, p in c.procs.items() if p.poll() is None)).pipeline([("SET", k, k + os.urandom(25_000).hex()) for k in keys])
                confirmed.extend(k if r == "OK" else None for k, r in zip(keys, replies))

    write(120)
    said = set()
    for i, n in enumerate([] if "--control" in sys.argv else c.names()):
        folder = f"{c.dir}/homestead-config/{n}"
        text = re.sub(r"(?m)^(\w+_listen = '127\.0\.0)\.1", rf"\1.{i + 2}", open(folder + "/homestead.toml").read())
        open(folder + "/second.toml", "w").write(text)
        second = subprocess.run(["unshare", "-m", "sh", "-c", 'mount -t tmpfs shm /dev/shm && exec "$@"', "-", old if "--same" in sys.argv else new,
                                 "node", "--config", folder + "/second.toml"], capture_output=True, text=True, timeout=30)
        said.add(second.stderr.splitlines()[-1].replace(c.data(n), "DIR"))
    print("the second processes:", said)
    c.binary = new
    need(c.restore_folders(None, *c.names())[0], "running nodes' folders were restored")
    c.binary = old
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline and len(confirmed) < 4000:
        write(1)
        time.sleep(0.03)
    died = [n for n, p in c.procs.items() if p.poll() is not None]
    for n in died[:1]:
        print(n, open(f"{c.dir}/{n}.log").read().splitlines()[-1][:300])
    c.start(*died)  # as a service manager would
    time.sleep(3)
    refused = sum(c.procs[n].poll() is not None for n in died)
    c.stop(*c.names())
    c.upgrade_folders(new)
    for _ in range(3):  # as a service manager would
        c.start(*[n for n, p in c.procs.items() if p.poll() is not None])
        healthy = c.healthy("west-1", 10)
    down = [n for n, p in c.procs.items() if p.poll() is not None]
    for n in down[:1]:
        print(n, open(f"{c.dir}/{n}.log").read().splitlines()[-1][:300])
    keys, served = list(filter(None, confirmed)), 0
    if not healthy:
        print(c.run("west-1", "status")[1][:1500])
    with contextlib.suppress(OSError):
        conn = c.conn("west-1")
        for i in range(0, len(keys), 100):
            served += sum(k == r for k, r in zip(keys[i:], conn.pipeline([("GETRANGE", k, 0, len(k) - 1) for k in keys[i:i + 100]])))
    figure = f"{len(died)} of 6 running nodes died, and {refused} cannot start again; after the upgrade proper {len(down)} do not start, and {served} of {len(keys)} confirmed orders are served"
    need(not died and not down and served == len(keys), figure)
    print(figure)
