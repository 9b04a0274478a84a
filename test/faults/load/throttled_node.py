"""One node runs for only 40 ms in every 100, as under a CPU quota, for 20 s. Within 5 s its users must be served at full speed."""
from lib.load import *

with loaded(phases=[{"seconds": 22}]) as (c, bench):
    pid = c.nodes("us-west")[0]["pid"]

    def throttle(at):
        for i in range(0 if "--control" in sys.argv else 200):
            at(2 + i / 10)
            os.kill(pid, signal.SIGSTOP)
            at(2.06 + i / 10)
            os.kill(pid, signal.SIGCONT)

    slow = sum(p > 100 for p in bench(50000, throttle).p99s("writes")[7:])
need(slow <= 5, f"{slow} seconds had a write p99 over 100 ms")
