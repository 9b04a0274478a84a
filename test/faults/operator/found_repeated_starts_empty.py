"""The first node crashes and restarts in the last moment of `found`. Status is healthy all the same, so the cluster is used.
Later it is stopped, and starts with only that node's volume mounted. Status says to "repeat `homestead found` if that did not finish",
which is true here. The operator does, and then mounts the volumes. --control: the first `found` is not interrupted."""
from lib.real import *

control = "--control" in sys.argv
scratch = tempfile.mkdtemp()
binary, c = build(scratch), None
try:
    for attempt in range(6):
        c = Real(binary, f"{scratch}/{attempt}", size=4, shards=4)
        c.init()
        c.start(*c.names())
        time.sleep(2)
        order = threading.Thread(target=c.run, args=("west-1", "found"))
        order.start()
        if not control:
            recovered = lambda: set(re.findall(r'the cell has recovered".*?"shard":(\d+)', "".join(open(f"{c.dir}/{n}.log").read() for n in c.regions["west"])))
            deadline = time.monotonic() + 20
            while len(recovered()) < c.shards and time.monotonic() < deadline:
                time.sleep(0.002)
            c.stop("west-1", sig=signal.SIGKILL)
            time.sleep(2)
            c.start("west-1")
        order.join()
        fell = control != ("unfinished true" in open(c.data("west-1") + "/founding").read())
        # A cluster may refuse to serve until the order is repeated, if status says so.
        if not c.healthy("west-2", 15) and "homestead found --addr" in c.run("west-2", "status")[1]:
            c.run("west-1", "found")
        if c.healthy("west-2") and fell:
            break
        c.close()
    else:
        sys.exit("the crash never fell in the window")
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(2)
    c.stop(*c.names())
    for n in c.names()[1:]:
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*c.names())
    time.sleep(10)
    # The order is repeated, whatever status advises.
    said = c.run("west-1", "found")[1].strip()
    c.healthy("west-1", 10)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    c.stop(*c.names())
    for n in c.names()[1:]:
        shutil.rmtree(c.data(n))
        os.rename(c.data(n) + ".volume", c.data(n))
    c.start(*c.names())
    healthy = c.healthy("west-2", 30)
    dead = [n for n in c.names() if c.procs[n].poll() is not None]
    lost = sum(v != "800" for v in c.conn(next(n for n in c.names() if n not in dead)).pipeline([("GET", k) for k in keys]))
    figure = (f"the repeated order said {said!r}, and {absent} of {len(keys)} confirmed balances read as absent; with the volumes back, "
              f"status is {'healthy' if healthy else 'not healthy'}, {len(dead)} nodes have exited, and {lost} cannot be read")
    need(not absent and not lost, figure)
    print(figure)
finally:
    if c:
        c.close()
    shutil.rmtree(scratch, ignore_errors=True)
