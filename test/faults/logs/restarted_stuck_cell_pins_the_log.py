"""kept_log is "the most log that a node keeps". A region of five loses power, and two nodes stay down, so that two cells have one member each.
The other three are restarted again a little later. From then on they let go of no log at all, although every other cell is up to date.
--control: they are not restarted again.  --once: just once."""
from lib.real import *

isolate("-m", "-n")
scratch, stop, written = tempfile.mkdtemp(), threading.Event(), [0]
signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
c = Real(build(scratch), scratch, shards=5, top='kept_log = "128MiB"')
c.regions["west"] = [f"west-{i}" for i in range(1, 6)]
log_mib = lambda n: 32 * sum(f.endswith(".log") for f in os.listdir(c.data(n) + "/log"))


def write(i):
    while not stop.is_set():
        with contextlib.suppress(OSError):
            conn = c.conn(f"east-{i + 1}")
            while not stop.is_set():
                time.sleep(0.08)
                confirmed = conn.pipeline([("SET", f"k:{{east/u{i}.{j}}}", os.urandom(15_000).hex()) for j in range(20)]).count("OK")
                written[0] += 30_000 * confirmed


try:
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1", 60), "the cluster did not start")
    writers = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(3)]
    [w.start() for w in writers]
    c.wait(lambda: written[0] > 200 << 20, 60)
    c.power_off(*c.regions["west"], sig=signal.SIGKILL)
    c.start(*(left := c.regions["west"][2:]))
    for mib in () if "--control" in sys.argv else [400] if "--once" in sys.argv else range(280, 600, 40):
        c.wait(lambda: written[0] > mib << 20, 60)
        for n in left:
            c.stop(n, sig=signal.SIGKILL)
            c.start(n)
    c.wait(lambda: written[0] > 1300 << 20, 240)
    stop.set()
    [w.join() for w in writers]
    time.sleep(5)
    sizes = {n: log_mib(n) for n in ("west-3", "west-4", "west-5", "east-1")}
    figure, right = f"after {written[0] >> 20} MiB of writes, with a kept_log of 128 MiB, the logs have {sizes} MiB", max(sizes.values()) <= 256
    need(right, figure)
    print(figure)
finally:
    stop.set()
    c.close()
    shutil.rmtree(scratch, ignore_errors=True)
