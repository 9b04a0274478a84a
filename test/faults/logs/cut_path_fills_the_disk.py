"""kept_log. In a region of three, the path between two nodes fails. Nothing else does, and the cells go on through the third node.
Each of the two has an entry of the other's cell that it never hears to be committed, and so lets go of no log. west-1's disk, of 700 MB for
2 MB of data, fills. It is still full once the path is mended, as a full node heeds no leader.
--control: no path fails.  Needs root, nft and a loop device."""
from lib.real import *

isolate("-m", "-n")
group = lambda n: 10 * ("west", "east").index(n[:-2]) + int(n[-1])


def start(c, *names):
    """Runs each node in a group by which nft knows its packets."""
    for n in names:
        c.procs[n] = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/homestead-config/{n}/homestead.toml"], group=group(n),
                                      stderr=open(f"{c.dir}/{n}.log", "a"), stdout=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "2"})


def cut(a, b):
    marks = "".join(f"meta skgid {group(n)} meta mark set {group(n)};" for n in (a, b))
    drops = "".join(f"meta mark {group(x)} th dport {c.port(y) + 1} drop; meta mark {group(x)} ct direction reply ct mark {group(y)} drop;" for x, y in ((a, b), (b, a)))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet t { chain out { type filter hook output priority 0; %s ct direction original ct mark set meta mark; }\n"
                   "chain in { type filter hook input priority 0; %s }\n}" % (marks, drops))


def write(i):
    while not stop.is_set():
        with contextlib.suppress(OSError):
            conn = c.conn(f"east-{i + 1}")
            while not stop.is_set():
                confirmed = conn.pipeline([("SET", f"k:{{east/u{i}.{j}}}", os.urandom(15_000).hex()) for j in range(20)]).count("OK")
                written[0] += 30_000 * confirmed


Real.start = start
scratch, stop, written = tempfile.mkdtemp(), threading.Event(), [0]
signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
c = Real(build(scratch), scratch, regions=("west", "east"), shards=6, top='kept_log = "128MiB"')
log_mib = lambda n: 32 * sum(f.endswith(".log") for f in os.listdir(c.data(n) + "/log"))
try:
    os.makedirs(folder := c.data("west-1"))
    subprocess.run(f"truncate -s 700M {scratch}/disk && mkfs.ext4 -q -m0 {scratch}/disk && mount -o loop {scratch}/disk {folder}", shell=True, check=True)
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1", 60), "the cluster did not start")
    writers = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(3)]
    [w.start() for w in writers]
    time.sleep(3)
    if "--control" not in sys.argv:
        cut("west-1", "west-2")
    c.wait(lambda: written[0] > 1600 << 20, 200)
    stop.set()
    [w.join() for w in writers]
    sizes = {n: log_mib(n) for n in c.regions["west"]}
    subprocess.run(["nft", "delete", "table", "inet", "t"], capture_output=True)
    if not (healthy := c.healthy("west-3", 40)):
        c.stop("west-1")
        c.start("west-1")
        healthy = c.healthy("west-3", 30)
        print(c.run("west-3", "status")[1])
    figure = (f"after {written[0] >> 20} MiB of writes, with a kept_log of 128 MiB, the logs had {sizes} MiB; with the path mended, status is "
              f"{'healthy' if healthy else 'not healthy, even after a restart'}, and west-1's log has {log_mib('west-1')} MiB")
    need(healthy and max(sizes.values()) <= 256, figure)
    print(figure)
finally:
    stop.set()
    c.close()
    subprocess.run(["umount", folder], capture_output=True)
    shutil.rmtree(scratch, ignore_errors=True)
