"""east-2 is away for longer than the log lasts. It returns just as east-3 dies, and a bit of east-1's data is flipped.
The two must get sound data from another region, with no operator. With --control no bit is flipped."""
import glob
from lib.planted import *

want = {f"balance:{{west/u{i}}}": os.urandom(100).hex() for i in range(3000)}

with real(regions=("west", "east"), shards=1, top='kept_log = "128MiB"') as c:
    c.conn("west-1").load(("SET", k, v) for k, v in want.items())
    time.sleep(2)
    c.stop("east-2")
    conn = c.conn("west-1")
    for _ in range(1200):
        until_answered(lambda: conn("SET", "ballast{west/b}", os.urandom(200_000)), 60, "the trial is void: a write failed")
    time.sleep(3)
    c.stop("east-1", "east-3")
    for path in glob.glob(c.data("east-1") + "/store/00000/*.sst") if "--control" not in sys.argv else ():
        with open(path, "r+b") as f:
            f.seek(at := os.path.getsize(path) // 10)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 4]))
    c.start("east-1", "east-2")
    need(c.ready("east-2", 90) and c.ready("east-1"), c.run("west-1", "status")[1])
    need("--control" in sys.argv or "no member can follow it" in open(f"{c.dir}/east-1.log").read(), "the trial is void: the leader was not stranded")
    conn = c.conn("east-1")
    need(all(until_answered(lambda k=k: conn("GET", k), 30, "a read is refused") == v for k, v in want.items()), "a value is wrong")
