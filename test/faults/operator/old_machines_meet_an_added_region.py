"""After a region is added, the older regions' machines go back whole to snapshots from before that: folders, notes and topology.toml.
The added region goes on running. The old nodes must stop, and serve every later write once they have the latest file."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = notes = tempfile.mkdtemp()
keys = [f"balance:{{west/u{i}}}" for i in range(100)]
with real(shards=2) as c:
    old, parts = c.names(), [notes, *map(c.data, c.names()), *(f"{c.dir}/homestead-config/{n}" for n in c.names())]
    c.conn("west-1").load(("SET", k, 5) for k in keys)
    c.stop(*old)
    for i, part in enumerate(parts):
        shutil.copytree(part, f"{c.dir}/snapshot/{i}")
    c.start(*old)
    need(c.healthy("west-1", 60), "the cluster did not restart")
    c.regions["asia"] = [f"asia-{i}" for i in (1, 2, 3)]
    c.init()
    c.start(*c.regions["asia"])
    failed, said = c.run("west-1", "regions", "add", "asia", timeout=200)
    need(not failed and c.healthy("west-1", 60), said)
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)

    c.power_off(*old)
    for i, part in enumerate(parts):  # in place, as a copy would not pass for its original
        subprocess.run(["find", part, "-type", "f", "!", "-name", "label-*", "-delete"], check=True)
        subprocess.run(["cp", "-rn", f"{c.dir}/snapshot/{i}/.", part], stderr=subprocess.DEVNULL)
    c.start(*old)
    took = c.wait(lambda: all(c.procs[n].poll() for n in old), 15)
    need(took, f"old nodes still run, and status says:\n{c.run('west-1', 'status')[1]}")
    need(all("topology.toml lacks" in open(f"{c.dir}/{n}.log").read() for n in old), "some node did not say why it stopped")

    c.init()
    c.start(*old)
    need(c.confirm_move("west-1", 60), c.run("west-1", "status")[1])
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    need(got.count("800") == len(keys), f"{got.count('5')} of {len(keys)} balances are old")
    print(f"the old nodes stopped within {took} s, and no balance is old")
shutil.rmtree(notes)
