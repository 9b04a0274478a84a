"""Every node stands still for 50 to 250 ms at random, for a tenth of the time, as rented machines do, and every 4 s one
does for 600 ms. Writes are at four times their usual share. Nothing may be refused for overload, even once."""
import random

from lib.load import *

with loaded(shards=3, phases=[{"seconds": 20, "write_load": 4}]) as (c, bench):
    def stall(at, number, pid):
        draw, now = random.Random(number), 1
        long_at = 2 + 4 * (number // 3) if number % 3 == 0 else 99
        while (now := now + draw.expovariate(1 / 1.35)) < 18:
            span = draw.uniform(0.05, 0.25)
            if now + span >= long_at:
                now, span, long_at = long_at, 0.6, 99
            at(now)
            os.kill(pid, signal.SIGSTOP)
            at(now := now + span)
            os.kill(pid, signal.SIGCONT)

    def stall_all(at):
        threads = [threading.Thread(target=stall, args=(at, number, node["pid"])) for number, node in enumerate(c.nodes())]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    report = bench(int((sys.argv[1:] or [150000])[0]), stall_all)
refused = sum(n for cause, n in report.get("failed_attempts", {}).items() if "overloaded" in cause or "batch" in cause)
need(refused == 0, f"{refused} attempts were refused")
