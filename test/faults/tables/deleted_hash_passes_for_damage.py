"""Large hashes are filled, changed a little, and deleted. There is no fault, so no replica may call its data damaged.
  --control  changes the values wholly, so that nothing is logged as a patch"""
import glob, random
from lib.real import *

FIELDS, LIVE, SECONDS = 6000, 5, 240
plain_init = Real.init


def init(c):
    plain_init(c)
    for path in glob.glob(c.dir + "/homestead-config/*/homestead.toml"):
        text = open(path).read().replace("128MiB", "16MiB")
        open(path, "w").write(text)


Real.init = init
with real(regions=("west", "east"), shards=1, top='kept_log = "128MiB"') as c:
    conn, stem, began = c.conn("west-1"), os.urandom(1 << 20).hex(), time.monotonic()
    conn.sock.settimeout(30)
    key, value = lambda h: f"catalogue:{{west/shop{h}}}", lambda h, f: stem[(at := (h * 7919 + f * 4001) % 2_000_000):at + 4000]
    change = lambda h, f: os.urandom(2000).hex() if "--control" in sys.argv else value(h, f)[:-8] + os.urandom(4).hex()
    lines = lambda: [f"{n}: {l.strip()[:260]}" for n in c.names() for l in open(f"{c.dir}/{n}.log") if "damaged" in l or "does not fit" in l]  # adapted: a misfit has a line of its own
    for h in range(1000):
        for first in range(0, FIELDS, 500):
            conn.load((("HSET", key(h), f, value(h, f)) for f in range(first, first + 500)), 100)
            conn.load((("HSET", key(old), f, change(old, f)) for old in range(max(0, h - LIVE), h) for f in random.sample(range(FIELDS), 10)), 100)
        if h >= LIVE:
            conn.load([("DEL", key(h - LIVE))])
        if lines() or time.monotonic() - began > SECONDS:
            break
    time.sleep(5)
    print(*lines(), sep="\n")
    print(f"{len({l.split(':')[0] for l in lines()})} of 6 sound replicas took themselves for damaged, after {h + 1} hashes and {time.monotonic() - began:.0f} s")
    sys.exit(bool(lines()))
