"""Every region's first nodes have been replaced. All nodes then start with only their `store`, `log`, `identity` and `founding`, as when a backup or
a volume leaves out `directory`. The cluster must serve, or status must say what it waits for.  --control: west-4 keeps that file."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
with real(shards=2) as c:
    keys, first = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(10)], c.names()
    for r, names in c.regions.items():
        names += [f"{r}-{i}" for i in (4, 5, 6)]
    c.init()
    c.start(*[n for n in c.names() if n not in first])
    for names in c.regions.values():
        need(c.run(names[0], "nodes", "add", *names[3:], "--no-wait")[0] == c.run(names[0], "nodes", "drain", *names[:3], "--no-wait")[0] == 0, "void")
    for names in c.regions.values():
        c.run(names[3], "nodes", "drain", *names[:3])
    c.conn("west-4").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    c.power_off(*c.names())
    for n in c.names():
        if n != "west-4" or "--control" not in sys.argv:
            os.remove(c.data(n) + "/directory")
    c.start(*c.names())
    healthy, status = c.healthy("west-4", 45), c.run("west-4", "status")[1]
    served = c.conn("west-4").pipeline([("GET", k) for k in keys]).count("800")
    shutil.rmtree(cache, ignore_errors=True)
    need(served == len(keys) or "directory" in status, f"{served} of {len(keys)} balances are served, and status says\n{status}")
    print(f"{served} of {len(keys)} balances are served")
