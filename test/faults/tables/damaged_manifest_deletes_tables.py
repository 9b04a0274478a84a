"""One bit flips early in one node's manifest. The node is started while no other runs, so no copy can arrive.
Its shard is set aside, and the tables, which are all sound, must still be there.
  --control  flips the bit in the manifest's first record, so that Pebble does not open at all"""
import glob
from lib.real import *

with real(regions=("west", "east"), shards=3) as c:
    conn, victim = c.conn("west-1"), "west-2"
    conn.load((("SET", f"order:{i}{{west/u{i % 500}}}", os.urandom(2000).hex()) for i in range(45_000)), 500)
    c.stop(*c.names())
    folder = c.data(victim) + "/store/00000"
    tables = lambda folder: len(glob.glob(folder + "/[0-9]*.sst"))
    before, path = tables(folder), max(glob.glob(folder + "/MANIFEST-*"))
    data = bytearray(open(path, "rb").read())
    data[10 if "--control" in sys.argv else 7 + int.from_bytes(data[4:6], "little") + 8] ^= 1
    open(path, "r+b").write(data)
    c.start(victim)
    need(c.wait(lambda: os.path.exists(folder + ".damaged"), 20), "the trial is void: nothing was set aside")
    time.sleep(2)
    after = tables(folder + ".damaged")
    print(f"{before - after} of {before} sound tables were deleted before any copy had arrived")
    sys.exit(after != before)
