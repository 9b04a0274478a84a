"""One bit flips in a follower's table, and it is mended from its leader while users go on writing. No order is given and no
write is lost, so it must not report data that the cluster went on without, or leave a second copy of its shard on the disk.
  --control  nobody writes during the mend"""
import glob
from lib.real import *

with real(regions=("west", "east"), shards=1) as c:
    conn = c.conn("west-1")
    conn.load((("SET", f"cart:{i}{{west/u{i % 500}}}", os.urandom(2000).hex(), "EX", 3600) for i in range(30_000)), 500)
    port = conn.layout()[0][2][1]
    victim = next(n for n in c.regions["west"][1:] if c.port(n) != port)
    store, log, done = c.data(victim) + "/store", lambda: open(f"{c.dir}/{victim}.log").read(), threading.Event()
    c.stop(victim)
    with open(max(glob.glob(store + "/00000/[0-9]*.sst"), key=os.path.getsize), "r+b") as f:
        f.seek(at := os.path.getsize(f.name) // 2)
        byte = f.read(1)[0]
        f.seek(at)
        f.write(bytes([byte ^ 4]))

    def write():
        while not done.wait(0.02):
            conn("INCR", "visits{west/ann}")

    if "--control" not in sys.argv:
        threading.Thread(target=write, daemon=True).start()
    c.start(victim)
    c.ready(victim)
    c.conn(victim)("HS.ADMIN", "DIGEST")  # which meets the damage sooner than the scrub
    need(c.wait(lambda: "replaced the damaged data" in log(), 90), "the trial is void: it was not mended")
    done.set()
    c.healthy("west-1")
    code, status = c.run("west-1", "status")
    kept = glob.glob(store + "/given-up-*")
    print(*(l[40:200] for l in log().splitlines() if "aside" in l), *(l for l in status.splitlines() if "aside" in l), sep="\n")
    print(f"status exits with {code};", subprocess.getoutput(f"cd {store}; du -sm */").split())
    sys.exit(bool(kept))
