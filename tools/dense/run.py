#!/usr/bin/env python3
"""Times the start and the rebuild of a node that has many orders.

    run.py load    PROGRAM FOLDER USERS   fills a cluster of two regions, with 100 JSON orders a user
    run.py rebuild PROGRAM FOLDER RATE    restarts a node, and then wipes it, under so many operations a second

35,000 users come to 1 GB on each of the six nodes.
"""

import contextlib
import json
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

REFERENCE = Path(__file__).resolve().parents[2] / "internal/lab/workload/reference.json"


class Cluster:
    def __init__(self, program, folder):
        self.program, self.folder = str(Path(program).resolve()), Path(folder).resolve()
        self.manifest = self.folder / "cluster/cluster.json"
        self.workload = self.folder / "workload.json"

    @contextlib.contextmanager
    def running(self):
        self.manifest.unlink(missing_ok=True)
        flags = ["--port", "0", "--memory", "2GiB", "--binary", self.program, "--workload", self.workload]
        with subprocess.Popen([self.program, "dev", "--dir", self.manifest.parent, *flags], stdout=subprocess.DEVNULL) as dev:
            try:
                while not self.manifest.exists():
                    if dev.poll() is not None:
                        sys.exit("the cluster did not start")
                    time.sleep(0.1)
                yield
            finally:
                dev.terminate()

    def nodes(self):
        return json.loads(self.manifest.read_text())["nodes"]

    def fault(self, verb, node):
        subprocess.run([self.program, "fault", "--dir", self.manifest.parent, verb, node["name"]], check=True)

    def bench(self, rate, seconds, *flags):
        args = ["--cluster", self.manifest, "--workload", self.workload, "--rate", str(rate), "--seconds", str(seconds)]
        command = [self.program, "bench", "--share-cores", "--warmup", "3s", *args, *flags]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def start(self, node):
        """Returns the seconds until the node is ready."""
        began = time.monotonic()
        self.fault("start", node)
        while True:
            with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{node['http']}/readyz"):
                return time.monotonic() - began
            time.sleep(0.02)


def summary(bench):
    lines = bench.stdout.read().splitlines()
    bench.wait()
    return "\n".join([line for line in lines if line.startswith("summary")][:3] or lines[-5:])


def load(cluster, users):
    workload = json.loads(REFERENCE.read_text())
    workload.update(name="dense", regions=["a", "b"], rtt_ms=[[0, 60], [60, 0]], region_share=[0.5, 0.5])
    workload.update(users=users, order_format="json", orders_per_user=100, history_share=0.5)
    cluster.folder.mkdir(parents=True)
    cluster.workload.write_text(json.dumps(workload))
    with cluster.running():
        print(summary(cluster.bench(5000, 2)))


def rebuild(cluster, rate):
    with cluster.running():
        node = cluster.nodes()[2]
        megabytes = sum(f.stat().st_size for f in Path(node["dir"]).glob("store/*/*")) / 1e6
        cluster.fault("kill", node)
        print(f"start with {megabytes:.0f} MB: {cluster.start(node):.2f} s")
        flags = ["--reuse", "--await-saving=false"]
        print(summary(cluster.bench(rate, 5, *flags)))
        bench = cluster.bench(rate, 3 + megabytes / 400, *flags)
        next(line for line in bench.stdout if line.startswith("preload:") and " in " in line)
        time.sleep(1)
        cluster.fault("wipe", node)  # during the warm-up, so that the latencies are those of the rebuild alone
        time.sleep(2.5)
        seconds = cluster.start(node)
        print(f"rebuild: {seconds:.1f} s, {megabytes / seconds:.0f} MB/s")
        print(summary(bench))


if __name__ == "__main__":
    steps = {"load": load, "rebuild": rebuild}
    if len(sys.argv) != 5 or sys.argv[1] not in steps:
        sys.exit(__doc__)
    steps[sys.argv[1]](Cluster(*sys.argv[2:4]), int(sys.argv[4]))
