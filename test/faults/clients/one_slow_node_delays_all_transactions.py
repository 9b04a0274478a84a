"""A standby node stands still for 150 ms in every second. It has no data and no client, so ioredis's transactions must not notice.
They come from its cluster client, without WATCH. With --kind=watch they come from standalone clients, with one.
With --control the cluster client makes the same write in a script."""
from lib.crowd import *

need_node("ioredis")
KIND, PAUSE = "script" if control else option("kind", "multi"), option("pause", 150) / 1000


def stutter(pid, done):
    while not done.wait(1 - PAUSE):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PAUSE)
        os.kill(pid, signal.SIGCONT)


with regions(2) as c:
    c.fault("spawn", "us-west")
    time.sleep(3)
    addr, done = c.nodes("us-west")[0]["addr"], threading.Event()
    calm, errors = ioredis_checkouts(addr, KIND, 8)
    print(f"all nodes well:    {len(calm)} checkouts, p95 {1000 * quantile(calm, 0.95):.0f} ms, {spread(calm)}; errors {errors}")
    (fault := threading.Thread(target=stutter, args=(c.nodes("us-west")[-1]["pid"], done))).start()
    try:
        times, errors = ioredis_checkouts(addr, KIND, 12)
    finally:
        done.set()
        fault.join()
    print(f"a standby stutters: {len(times)} checkouts, p95 {1000 * quantile(times, 0.95):.0f} ms, {spread(times)}; errors {errors}")
    need(not errors and quantile(times, 0.95) < quantile(calm, 0.95) + 0.03, "FAILED")
