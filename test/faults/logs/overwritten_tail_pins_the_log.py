"""kept_log is "the most log that a node keeps". In a region of five, a leader logs some entries alone, and the next one overwrites them. Soon after,
two nodes die for good, and the former leader is restarted. It finds those entries again, and must not keep all the log behind them until its cell is led.
--control: it is not restarted."""
from lib.real import *

isolate("-m", "-n")
scratch, stop, pause, written = tempfile.mkdtemp(), threading.Event(), threading.Event(), [0]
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
                if pause.is_set():
                    continue
                confirmed = conn.pipeline([("SET", f"k:{{east/u{i}.{j}}}", os.urandom(15_000).hex()) for j in range(20)]).count("OK")
                written[0] += 30_000 * confirmed


try:
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1", 60), "the cluster did not start")
    writers = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(3)]
    [w.start() for w in writers]
    time.sleep(10)  # for the leads to spread
    dead, left = ("west-1", "west-2"), ("west-3", "west-5")
    c.stop(*dead, sig=signal.SIGKILL)
    time.sleep(1)
    c.stop(*left, sig=signal.SIGKILL)
    pause.set()
    c.start(*dead)
    time.sleep(5)
    c.start(*left)
    need(c.healthy("west-1", 60), "the region did not recover")
    c.stop(*dead, sig=signal.SIGKILL)
    if "--control" not in sys.argv:
        c.stop(*left, sig=signal.SIGKILL)
        c.start(*left)
    pause.clear()
    goal = written[0] + (800 << 20)
    c.wait(lambda: written[0] > goal, 240)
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
