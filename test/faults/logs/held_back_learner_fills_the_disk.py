"""kept_log. No fault. A node that is being added reaches disk_level 2 just after it has copied its last shard. That replica is held back,
and heeds no leader, so it keeps its last entry, and the node's whole log from there on. The node's other replicas then fill the disk.
--control: the disk reaches level 2 once the moves are over.  Needs root and a loop device."""
from lib.real import *

isolate("-m", "-n")
scratch, stop, written = tempfile.mkdtemp(), threading.Event(), [0]
signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
c = Real(build(scratch), scratch, regions=("west", "east"), shards=4, top='kept_log = "128MiB"')
c.regions["west"].append("west-4")
folder = c.data("west-4")
log_mib = lambda: 32 * sum(f.endswith(".log") for f in os.listdir(folder + "/log"))
said = lambda text: open(scratch + "/west-4.log").read().count(text)
level = lambda: int(float(re.search(r"(?m)^homestead_disk_level (\S+)", c.http("west-4", "/metrics"))[1]))


def write(i):
    while not stop.is_set():
        with contextlib.suppress(OSError):
            conn = c.conn(f"east-{i + 1}")
            while not stop.is_set():
                confirmed = conn.pipeline([("SET", f"k:{{east/u{i}.{j}}}", os.urandom(10_000).hex()) for j in range(20)]).count("OK")
                written[0] += 20_000 * confirmed


try:
    os.makedirs(folder)
    subprocess.run(f"truncate -s 1200M {scratch}/disk && mkfs.ext4 -q -m0 {scratch}/disk && mount -o loop {scratch}/disk {folder}", shell=True, check=True)
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1", 60) and c.run("west-1", "nodes", "drain", "west-4")[0] == 0, "the cluster did not start")
    writers = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(3)]
    [w.start() for w in writers]
    time.sleep(3)
    c.run("west-1", "nodes", "add", "west-4", *["--no-wait"] * ("--control" not in sys.argv))
    for _ in range(12000):
        if said("replaced the replica's data") >= 3:
            break
        time.sleep(0.005)
    time.sleep(0.1)
    # Other data leaves it 370 MiB, which is level 2.
    with open(folder + "/other", "w") as f:
        os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(folder).free - (370 << 20))
    need(c.wait(lambda: "--control" in sys.argv or said("before joining the cell"), 3), "it was promoted first, so run this again")
    goal = written[0] + (1500 << 20)
    c.wait(lambda: written[0] > goal or level() == 4, 200)
    stop.set()
    [w.join() for w in writers]
    c.wait(lambda: level() <= 2, 30)
    figure = f"half a minute after the writes, west-4 is at disk_level {level()}, and its log has {log_mib()} MiB"
    need(level() <= 2, figure)
    print(figure)
finally:
    stop.set()
    c.close()
    subprocess.run(["umount", folder], capture_output=True)
    shutil.rmtree(scratch, ignore_errors=True)
