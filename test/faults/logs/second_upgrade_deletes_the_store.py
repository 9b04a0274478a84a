"""An upgrade from v0.3.0 is called off before the cluster has served, and a backup is copied back over the folders (cp -a, tar x).
The old release runs on. At the next upgrade each node deletes its store unconverted, in favour of what the first attempt left.
--control: the folders are emptied before the backup is copied back."""
from lib.real import *

isolate("-m", "-n")
with real("30c2e6e", regions=("west", "east"), shards=2) as c:
    old, new = c.binary, build(c.dir)
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    fill = lambda n: c.conn("west-1").load((("SET", f"filler{i % 60}:{{west/u{i % 60}}}", os.urandom(25_000).hex()) for i in range(n)), batch=10)
    read = lambda: c.conn("west-1").pipeline([("GET", k) for k in keys])
    c.conn("west-1").load(("SET", k, 5) for k in keys)
    fill(1000)
    c.stop(*c.names())
    subprocess.run(["cp", "-a", c.dir + "/data", c.dir + "/backup"], check=True)
    c.upgrade_folders(new)
    for n in c.names():  # one at a time, so that the cluster never forms
        c.start(n)
        need(c.wait(lambda: "converted the data" in open(f"{c.dir}/{n}.log").read(), 30), "no conversion")
        time.sleep(0.3)
        c.stop(n)
    if "--control" in sys.argv:
        shutil.rmtree(c.dir + "/data")
    subprocess.run(["cp", "-aT", c.dir + "/backup", c.dir + "/data"], check=True)
    shutil.rmtree(c.dir + "/backup")

    c.binary = old
    c.start(*c.names())
    need(c.healthy("west-1", 60) and read().count("5") == len(keys), "the old release did not come back")
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    fill(5000)  # so that the log no longer has them
    time.sleep(2)
    c.stop(*c.names())
    c.binary = new
    if (restored := c.restore_folders(None, *c.names()))[0]:
        need("--control" not in sys.argv, restored[1])
        print("the folders are refused:", restored[1])
        sys.exit()
    c.start(*c.names())
    healthy, got = c.healthy("west-1", 20), read()
    figure = f"the folders are restored; status is {'healthy' if healthy else 'not healthy'}, and {got.count('800')} of {len(keys)} confirmed balances are served"
    if not healthy:
        left = sum(os.path.exists(c.data(n) + "/store/old") for n in c.names())
        for _ in range(3):  # as status advises
            [c.run(n.split("-")[0] + "-1", "declare-lost", n) for n in c.names()]
        c.healthy("west-1", 20)
        figure += f"; {left} of 6 nodes still have the old store; after the orders that status names, {read().count('5')} read as before the first attempt"
    need(got.count("800") == len(keys), figure)
    print(figure)
