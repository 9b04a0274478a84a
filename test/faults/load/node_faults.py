"""With six nodes a region, one node is killed, one paused and one erased, each for 5 s and with 15 s more for its return.
From 2 s after each fault every second must be within the limits, and under 0.1% may be refused. It uses all cores that it is given.
Its arguments are a workload's name and some falling rates. The faults come at 60% of the first rate that passes without any."""
from lib.load import *

workload, *rates = sys.argv[1:] or ("node-kill", 100000, 70000, 50000, 30000)
shape = {"nodes": 6, "shards": 12, "workload": workload, "cores": len(CORES), "folder": None, "users": 8000 if workload == "history" else 40000}
highest = highest_passing(rates, **shape)
faults = [{"at_s": 1 + 20 * i, "do": do, "target": f"{REGIONS[i]}/{i}", "for_s": 5} for i, do in enumerate(["kill_node", "pause_node", "wipe_node"])]
with loaded(**shape, phases=[{"seconds": 61}], faults=faults) as (_, bench):
    report = bench(highest * 6 // 10, warmup=5)
excused = {fault["at_s"] + s for fault in faults for s in (0, 1)}
slow = [s for s, (write, read) in enumerate(zip(report.p99s("writes"), report.p99s("reads"))) if (write > 80 or read > 10) and s not in excused]
share = report.refused() / (report["reads"]["count"] + report["writes"]["count"])
figure = f"seconds {slow} were outside the limits, and {share:.3%} was refused"
need(not slow and share < 0.001, figure)
print(figure)
