"""A cluster is upgraded from v0.5.0. Later one bit flips in the middle of a data block of one of west-3's old tables, while it is stopped.
A node with damage in its store "goes on, and replaces the damaged shard". It must not exit. Nodes that do are restarted, as the unit does.
--cell: a bit flips in each of west's nodes.  --control: the new release wrote the table."""
from lib.real import *
import glob

with real(None if "--control" in sys.argv else "093aae1", regions=("west", "east"), shards=1) as c:
    want = {f"k{{u{i % 5000}}}{i}": os.urandom(100).hex() for i in range(150_000)}
    c.conn("west-1").load((("SET", k, v) for k, v in want.items()), batch=500)
    c.conn("west-1").load((("SET", f"big{i % 40}", os.urandom(20000).hex()) for i in range(2000)), batch=10)
    time.sleep(3)
    c.stop(*c.names())
    if "--control" not in sys.argv:
        c.upgrade_folders(build(c.dir))
    c.start(*c.names())
    need(c.healthy("east-1"), "the upgrade failed")
    c.stop(*(hit := c.regions["west"] if "--cell" in sys.argv else ["west-3"]))
    for n in hit:
        table = max(glob.glob(c.data(n) + "/store/0*/*.sst"), key=os.path.getsize)
        with open(table, "r+b") as f:
            f.seek(at := os.path.getsize(table) // 3)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 1]))
    c.start(*hit)
    time.sleep(3)
    for n in hit:
        with contextlib.suppress(OSError):
            c.conn(n)("HS.ADMIN", "DIGEST")
    exits, end = [], time.monotonic() + 45
    while time.monotonic() < end:
        time.sleep(1)
        for n in hit:
            if c.procs[n].poll() is not None:
                exits.append(n), c.start(n)
    healthy, logs = c.healthy("east-1"), "".join(open(f"{c.dir}/{n}.log").read() for n in hit)
    need("data is damaged" in logs, "the damage was not met")
    keys = list(want)[::50]
    right = sum(v == want[k] for k, v in zip(keys, until_answered(lambda: c.conn("west-3").pipeline([("GET", k) for k in keys]), 20, "refused")))
    figure = f"exits: {exits}; {'healthy' if healthy else 'not healthy'}; {right} of {len(keys)} keys are right; " + "".join(re.findall(r'cannot go on safely.*"error":"(.*)"', logs)[:1])
    need(healthy and not exits and right == len(keys), figure)
    print(figure)
