"""One bit flips in one shard's folder on one node, which is restarted whenever it exits. It must mend itself.

  (default)  the version in a table's footer, 12 bytes from the end
  --options  the comparer's name in Pebble's OPTIONS file
  --control  a byte in the middle of the same table"""
import glob
from lib.real import *

with real(regions=("west", "east"), shards=3) as c:
    conn, victim = c.conn("west-1"), "west-3"
    for turn in range(2):  # the second makes them hot, and so puts them in tables
        conn.load((("SET", f"k{i}{{west/u{i % 500}}}", os.urandom(500 * turn + 1).hex()) for i in range(50000)), batch=500)
    need(c.wait(lambda: glob.glob(c.data(victim) + "/store/00000/[0-9]*.sst"), 60), "no checkpoint")
    c.stop(victim)
    path = sorted(glob.glob(c.data(victim) + "/store/00000/" + ("OPTIONS-*" if "--options" in sys.argv else "[0-9]*.sst")))[-1]
    data = bytearray(open(path, "rb").read())
    data[data.index(b"BytewiseComparator") if "--options" in sys.argv else len(data) // 2 if "--control" in sys.argv else -12] ^= 1
    open(path, "r+b").write(data)
    exits, end = 0, time.monotonic() + 30
    c.start(victim)
    while time.monotonic() < end:
        time.sleep(1)
        if c.procs[victim].poll() is not None:
            exits += 1
            c.start(victim)
    healthy = c.healthy("west-1", 3)
    lines = open(f"{c.dir}/{victim}.log").read().splitlines()
    print(*sorted({re.sub(r'"time":"[^"]*",', "", l)[:260] for l in lines if re.search(r'^panic|"ERROR"|^homestead|sound', l)}), sep="\n")
    print(f"after one flipped bit the node exited {exits} times in 30 s, and the cluster is {'healthy' if healthy else 'not healthy'}")
    sys.exit(not healthy or exits > 1)
