"""Every node loses power after a bulk load, and all start at once, short of processors: the twelve share one. From the moment that a node takes
connections, each request must be answered within 1.8 s, if only with a refusal. --control lets them have all the processors, and
needs more than three."""
from lib.real import *
from concurrent.futures import ThreadPoolExecutor

LIMIT_MS = 1800 + 50  # for the way there and back

with real(regions=("west", "east", "eu", "north")) as c:
    def probe(name, command):
        slowest, until, conn = (0, ""), time.monotonic() + 15, None
        while time.monotonic() < until:
            try:
                conn = conn or c.conn(name)
                reply, ms = timed_ms(lambda: conn(*command))
                slowest = max(slowest, (round(ms), f"{name} {command[0]} at {time.monotonic() - until + 15:.1f} s: {reply}"))
            except TimeoutError:
                return 5000, f"{name} {command[0]}: no answer"
            except OSError:
                conn = None
            time.sleep(0.05)
        return slowest

    for turn in range(3):
        c.conn("west-1").load(("SET", f"k{turn}:{{west/u{i}}}", noise(200)) for i in range(60_000))
        c.power_off(*c.names(), sig=signal.SIGKILL)
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, cores if "--control" in sys.argv else {min(cores)})
        c.start(*c.names())
        os.sched_setaffinity(0, cores - {min(cores)} or cores)
        probes = [(name, command) for name in c.names() for command in (("PING",), ("GET", "k0:{west/u1}"), ("SET", "k0:{east/u2}", 1))]
        with ThreadPoolExecutor(len(probes)) as pool:
            slowest = sorted(pool.map(lambda p: probe(*p), probes), reverse=True)
        os.sched_setaffinity(0, cores)
        print(*slowest[:3], sep="\n")
        need(slowest[0][0] <= LIMIT_MS, "an answer was late")
        need(c.healthy("west-1"), "the cluster did not recover")
