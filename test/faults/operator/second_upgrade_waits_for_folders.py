"""A cluster of v0.5.0 is backed up and upgraded. The upgrade is given up: the backup is restored, and v0.5.0 serves again, healthily.
Later it is upgraded as upgrading.md says, on the folders that it last served from. The machines served later writes from other folders,
but under another founding, so it must need no order, and lose nothing.  --control: no first upgrade."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
with real("093aae1", shards=2) as c:
    old, new, every = c.binary, build(c.dir), c.names()
    keys = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(20)]
    c.conn("west-1").load(("SET", k, 1) for k in keys)
    c.stop(*every)
    shutil.copytree(f"{c.dir}/data", f"{c.dir}/backup")
    if "--control" not in sys.argv:
        c.upgrade_folders(new)
        c.start(*every)
        need(c.healthy("west-1", 60), "void: the first upgrade failed")
        time.sleep(1)
    c.power_off(*every)
    shutil.rmtree(f"{c.dir}/data"), os.rename(f"{c.dir}/backup", f"{c.dir}/data")
    c.binary = old
    c.start(*every)
    need(c.healthy("west-1", 60), "void: v0.5.0 did not return")
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.stop(*every)
    c.upgrade_folders(new)
    c.start(*every)
    need(c.healthy("west-1", 30), c.run("west-1", "status")[1][:1500])
    served = c.conn("west-1").pipeline([("GET", k) for k in keys]).count("800")
    shutil.rmtree(cache, ignore_errors=True)
    need(served == len(keys), f"{served} of {len(keys)} were served")
    print("the upgrade lost nothing")
