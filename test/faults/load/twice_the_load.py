"""Twelve nodes are offered twice their highest passing load for 15 s. They must complete 80% of that load, lose no lease or lead,
and be within the limits 2 s later. Its arguments are a workload's name and some falling rates, of which the first to pass counts."""
from lib.load import *

workload, *rates = sys.argv[1:] or ("overload", 400000, 340000, 280000, 220000)
highest = highest_passing(rates, workload=workload, **{"pass": {"write_p99_ms": 80, "read_p99_ms": 10, "refused_share": 0.001}})
calm = {"read_load": 0.7, "write_load": 0.7}
with loaded(workload=workload, phases=[{"seconds": 3, **calm}, {"seconds": 15, "read_load": 2, "write_load": 2, "flood": True}, {"seconds": 8, **calm}]) as (_, bench):
    report = bench(highest, warmup=5)
print(report["floods"])
need(report["pass"], str(report.get("failures")))
