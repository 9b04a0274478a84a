"""One node cannot open one small file, once, for lack of descriptors. It exits, as it should, and is started again.
Nothing was damaged, so it must not have to copy its shard. Needs strace, which makes that one call fail.
  --control  fails the opening of the checkpoint's table instead"""
from lib.real import *

with real(regions=("west", "east"), shards=3) as c:
    conn, victim = c.conn("west-1"), "west-2"
    users = [f"{{west/u{i}}}" for i in range(400)]
    users = [u for u, slot in zip(users, conn.pipeline([("CLUSTER", "KEYSLOT", u) for u in users])) if slot < 5461]
    orders = lambda: conn.load(("SET", f"order:{os.urandom(8).hex()}{u}", os.urandom(2000).hex()) for u in users)
    folder, log = c.data(victim) + "/store/00000/", lambda: open(f"{c.dir}/{victim}.log").read()
    need(c.wait(lambda: orders() or os.path.exists(folder + "witness"), 60), "the trial is void: no checkpoint")
    time.sleep(3)
    path = folder + ("staged.sst" if "--control" in sys.argv else "witness")
    # The witness is also read every second, by a probe that ignores errors.
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=openat", "-e", "inject=openat:error=EMFILE", "-P", path, "-p", str(c.procs[victim].pid)])
    time.sleep(1)
    conn.load(("HS.DO", u, "ONCE", "o-7", "RUN", 2, "INCR", "paid" + u) for u in users)
    # A node that only logs the error is killed at that point.
    exited = c.wait(lambda: orders() or c.procs[victim].poll() is not None or "witness" in log(), 90)
    tracer.terminate()
    need(exited, "the trial is void: no call failed")
    tracer.kill()
    time.sleep(1)
    if c.procs[victim].poll() is None:
        c.stop(victim, sig=signal.SIGKILL)
    c.start(victim)
    c.healthy("west-1", 60)
    time.sleep(3)
    print(*(l[:330] for l in log().splitlines() if re.search("stopping|damaged|rebuilding", l)), sep="\n")
    print(f"{log().count('data is damaged, and')} replicas were damaged by the node itself")
    sys.exit("damaged" in log())
