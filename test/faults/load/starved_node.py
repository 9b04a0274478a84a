"""One node shares its core with a program that takes 4 ms in every 10, as a crowded host does. No wait is long, but they
add up. The node must give a lead away within 5 s and all within 16, and get none back while that lasts."""
from lib.load import *

HOG = "import time\nwhile True:\n end = time.monotonic() + .004\n while time.monotonic() < end: pass\n time.sleep(.006)"

with loaded(phases=[{"seconds": 22}]) as (c, bench):
    victim, leads = c.nodes("us-west")[0], []

    def starve(at):
        own_core = {node["name"]: [core] for node, core in zip(c.nodes("us-west"), CORES)}
        for node in c.nodes():
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                os.sched_setaffinity(int(thread), own_core.get(node["name"], CORES[3:6]))
        at(1)
        with subprocess.Popen([sys.executable, "-c", HOG]) as hog:
            os.sched_setaffinity(hog.pid, CORES[:1])
            os.sched_setscheduler(hog.pid, os.SCHED_FIFO, os.sched_param(1))
            try:
                for second in range(2, 22):
                    at(second)
                    leads.append(int(re.search(r"(?m)^homestead_cells_led (\d+)", c.get(victim, "/metrics"))[1]))
            finally:
                hog.kill()

    refused = bench(40000, starve).refused()
figure = f"its leads, by the second: {leads}; {refused} requests were refused"
need(len(leads) == 20 and leads[4] < 4 and not any(leads[15:]) and leads == sorted(leads, reverse=True) and refused == 0, figure)
print(figure)
