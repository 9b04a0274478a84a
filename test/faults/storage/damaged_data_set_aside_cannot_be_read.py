"""failures.md, "Data that was given up": data that is set aside lacks only what its damage touches, and after
step 4 "That cluster then serves the data".

A folder with one flipped bit in a table returns after `start-empty`, and is set aside. The manual's four steps are then followed for each
folder that was kept. Between them they must serve most of the keys, as the bit touches one block.
  --control  no bit is flipped"""
import glob
from lib.planted import *

REGIONS, NODE = ("west", "east", "eu"), "west-3"
want = {f"balance:{{west/u{i}}}": os.urandom(100).hex() for i in range(3000)}
sample = list(want)[::60]


def read_by_the_manual(c, folder, port):
    d = Real(c.binary, f"{c.dir}/spare{port}", port=port, regions=REGIONS, shards=1)
    try:
        d.init(), d.start(*d.names()), d.found()
        need(d.healthy("west-1"), "the spare cluster did not start")
        d.stop(*d.names())
        for n in set(d.names()) - {NODE}:
            shutil.rmtree(d.data(n))
        for path in glob.glob(d.data(NODE) + "/log/*"):
            if "label" not in os.path.basename(path):
                os.remove(path)
        shutil.rmtree(d.data(NODE) + "/store/00000", ignore_errors=True)
        shutil.copytree(folder, d.data(NODE) + "/store/00000")
        d.start(*d.names())
        right, end = set(), time.monotonic() + 75
        while time.monotonic() < end:
            time.sleep(3)
            for region in REGIONS:
                d.run(d.regions[region][0], "declare-lost", region)
            replies = d.conn(NODE).pipeline([("GET", k) for k in sample])
            right |= {k for k, r in zip(sample, replies) if r == want[k]}
            if len(right) + replies.count(None) > 0.8 * len(sample):
                break
        else:
            print(d.run(NODE, "status")[1], "one GET alone gives:", d.conn(NODE)("GET", sample[0]))
        print(f"{os.path.basename(folder)}: {len(right)} of {len(sample)} keys served, {replies.count(None)} absent", flush=True)
        return right
    finally:
        d.close()


with real(regions=REGIONS, shards=1) as c:
    c.conn("west-1").load(("SET", k, v) for k, v in want.items())
    save(c, c.conn("west-1"))
    c.stop(*c.names())
    for n in c.names():
        os.rename(c.data(n), c.data(n) + ".volume")
        os.mkdir(c.data(n))
        shutil.copy(c.data(n) + ".volume/founding", c.data(n))
    c.start(*c.names())
    need(c.wait(lambda: c.run("west-1", "start-empty")[0] == 0, 30) and c.healthy("west-1"), "the shard did not start")
    c.conn("west-1").load(("SET", f"new{{{r}/u}}", 1) for r in REGIONS)
    c.stop(NODE)
    shutil.rmtree(c.data(NODE))
    os.rename(c.data(NODE) + ".volume", c.data(NODE))
    if "--control" not in sys.argv:
        with open(max(glob.glob(c.data(NODE) + "/store/00000/*.sst"), key=os.path.getsize), "r+b") as f:
            f.seek(at := os.path.getsize(f.name) // 10)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 4]))
    c.start(NODE)
    kept = lambda: sorted(glob.glob(c.data(NODE) + "/store/given-up-*[0-9a-f]/0*"))
    need(c.wait(kept, 40), "the trial is void: nothing was set aside")
    c.stop(*c.names())
    served = set().union(*(read_by_the_manual(c, folder, 14400 + 100 * i) for i, folder in enumerate(kept())))
    sys.exit(len(served) < 0.8 * len(sample))
