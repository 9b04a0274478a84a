"""Twelve nodes of 256 MiB on six cores are offered 109,000 writes a second for 15 s. With 128 shards they must go on
answering, keep their leaders, and refuse nothing from 3 s after it. --control: 12 shards."""
from lib.dev import *

cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 8, "this needs eight cores")
os.sched_setaffinity(0, cores[:6])
with open("workloads/overload.json") as f:
    workload = json.load(f)
workload.update(users=40000, phases=[{"seconds": 2}, {"seconds": 15, "read_load": 2, "write_load": 40, "flood": True}, {"seconds": 15}])
tempfile.tempdir = "/dev/shm"
with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
    json.dump(workload, file)
    file.flush()
    with cluster("--workload", file.name, "--nodes", "3", "--shards", "12" if "--control" in sys.argv else "128", "--memory", "256MiB") as c:
        before = c.total("elections_total")
        os.sched_setaffinity(0, cores[6:8])
        bench = [c.binary, "bench", "--cluster", c.file, "--workload", file.name, "--rate", "30000", "--warmup", "2s", "--await-saving=false", "--share-cores"]
        report = json.loads(subprocess.run(bench, capture_output=True, text=True).stdout.splitlines()[-1])
        elections = c.total("elections_total") - before
load, late = report["floods"][0]["completed_write_load"], sum(second["writes"]["refused"] for second in report["series"][20:])
figure = f"the flood confirmed {load * 30000 / 11:.0f} writes a second; {elections:.0f} elections; {late} refused late"
need(report["safety_violations"] == 0 and load >= 4 and elections <= 10 and late == 0, figure)
print(figure)
