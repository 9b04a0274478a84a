"""Runs `homestead bench` on a quarter of some cores against a cluster on the rest, while a script does things to it."""
from lib.dev import *

CORES = sorted(os.sched_getaffinity(0))


class Report(dict):
    def p99s(self, kind):
        return [float("inf") if s[kind]["p99_ms"] is None else s[kind]["p99_ms"] for s in self["series"]]

    def refused(self, seconds=slice(None)):
        return sum(s[kind]["refused"] for s in self["series"][seconds] for kind in ("reads", "writes"))

    def show(self):
        for kind in "writes", "reads":
            print(f"{kind}: {self[kind]['refused']} of {self[kind]['count']} refused; p99 of each second:", *(f"{p:.0f}" for p in self.p99s(kind)))
        print(f"{self.get('server_cores', 0):.1f} cores;", self.get("recoveries", ""), self.get("failed_attempts", ""), flush=True)


@contextlib.contextmanager
def loaded(nodes=3, shards=12, workload="node-kill", cores=8, folder="/dev/shm", **changes):
    """Yields a cluster, and a function that runs the workload at some rate. A script for that is given at(s), which sleeps until second s."""
    need(len(CORES) >= 8, "this needs eight cores")
    with open(f"workloads/{workload}.json") as f:
        described = {**json.load(f), "users": 40000, "faults": [], **changes}
    tempfile.tempdir, split = folder, cores * 3 // 4

    def bench(rate, script=None, warmup=2):
        os.sched_setaffinity(0, CORES[split:cores])
        command = [c.binary, "bench", "--cluster", c.file, "--workload", file.name, "--rate", str(rate), "--warmup", f"{warmup}s", "--await-saving=false", "--share-cores"]
        thread, said = None, []
        with tempfile.TemporaryFile("w+") as out:
            with subprocess.Popen(command, stdout=out, stderr=subprocess.PIPE, text=True) as run:
                os.sched_setaffinity(0, CORES[:cores])
                for line in run.stderr:
                    said.append(line)
                    if script and re.match(r"preload: \d+ users in", line):
                        zero = time.monotonic() + 2 + warmup  # the preload has 2 s to reach every region, and then comes the warm-up
                        thread = threading.Thread(target=script, args=(lambda s, zero=zero: time.sleep(max(0, zero + s - time.monotonic())),), daemon=True)
                        thread.start()
            if thread:
                thread.join(60)
            out.seek(0)
            last = (out.read().splitlines() or [""])[-1]
        need(last.startswith("{") and (thread or not script), "the trial is void: bench said " + "".join(said[-5:]))
        report = Report(json.loads(last))
        report.show()
        need(report["safety_violations"] == 0, f"wrong answers: {report.get('violation_examples')}")
        return report

    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(described, file)
        file.flush()
        os.sched_setaffinity(0, CORES[:split])
        with cluster("--workload", file.name, "--nodes", str(nodes), "--shards", str(shards), "--memory", "256MiB", "--port", "0") as c:
            yield c, bench


def highest_passing(rates, **shape):
    """Returns the first of some falling rates that passes without faults."""
    def passes(rate):
        with loaded(**shape, phases=[{"seconds": 6}]) as (_, bench):
            report = bench(rate, warmup=5)
        print(f"{rate} a second:", report.get("failures") or "passes")
        return report["pass"]

    highest = next(filter(passes, map(int, rates)), None)
    need(highest, "the trial is void: no rate passes without faults")
    return highest
