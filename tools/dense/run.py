#!/usr/bin/env python3
"""Measures nodes that have many orders.

    run.py load    PROGRAM FOLDER USERS   fills a cluster of two regions, with 100 JSON orders a user
    run.py rebuild PROGRAM FOLDER RATE    restarts a node, and then wipes it, under so many operations a second
    run.py bucket  PROGRAM FOLDER USERS   fills four regions that have a slow bucket, and kills a node, then a region
    run.py disks   PROGRAM FOLDER USERS   does the same without a bucket

35,000 users come to 1 GB on each node.
"""

import contextlib
import json
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from slow_bucket import slow_bucket

REFERENCE = Path(__file__).resolve().parents[2] / "internal/lab/workload/reference.json"


class Cluster:
    def __init__(self, program, folder):
        self.program, self.folder = str(Path(program).resolve()), Path(folder).resolve()
        self.manifest = self.folder / "cluster/cluster.json"
        self.workload = self.folder / "workload.json"

    @contextlib.contextmanager
    def running(self, *more, memory="2GiB"):
        self.manifest.unlink(missing_ok=True)
        flags = ["--port", "0", "--memory", memory, "--binary", self.program, "--workload", self.workload, *more]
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

    def metric(self, name):
        total = 0
        for node in self.nodes():
            with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{node['http']}/metrics") as page:
                total += sum(float(line.split()[1]) for line in page.read().decode().splitlines() if line.startswith(f"homestead_{name} "))
        return total

    def bench_after(self, verb, node, *args):
        """The fault comes during the warm-up, so that the latencies are of what follows it."""
        bench = self.bench(*args, "--reuse", "--await-saving=false")
        next(line for line in bench.stdout if line.startswith("preload:") and " in " in line)
        time.sleep(1)
        self.fault(verb, node)
        return bench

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


def stored(node):
    """Returns the megabytes in a node's store."""
    return int(subprocess.run(["du", "-sk", node["dir"] + "/store"], capture_output=True).stdout.split()[0]) * 1024 / 1e6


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
        megabytes = stored(node)
        cluster.fault("kill", node)
        print(f"start with {megabytes:.0f} MB: {cluster.start(node):.2f} s")
        print(summary(cluster.bench(rate, 5, "--reuse", "--await-saving=false")))
        bench = cluster.bench_after("wipe", node, rate, 3 + megabytes / 400)
        time.sleep(2.5)
        seconds = cluster.start(node)
        print(f"rebuild: {seconds:.1f} s, {megabytes / seconds:.0f} MB/s")
        print(summary(bench))


def disks(cluster, users, *flags):
    workload, rate, seconds = json.loads(REFERENCE.read_text()), 2 * users, 8
    workload.update(name="dense", users=users, order_format="json", orders_per_user=100, history_share=0.5)
    cluster.folder.mkdir(parents=True, exist_ok=True)
    cluster.workload.write_text(json.dumps(workload))

    def report(what, bench):
        before = cluster.metric("bucket_reads_total")
        print(f"{what}:\n{summary(bench)}\nreads of the bucket: {cluster.metric('bucket_reads_total') - before:.0f}")

    with cluster.running("--shards", "3", *flags, memory="256MiB"):
        report("no fault", cluster.bench(rate, seconds, "--await-saving=false"))
        print(f"on disks: {sum(map(stored, cluster.nodes())):.0f} MB; in the bucket: {cluster.metric('bucket_bytes') / 1e6:.0f} MB")
        for node, more in [(cluster.nodes()[0], []), (cluster.nodes()[3], ["--no-pipeline"])]:
            report(" ".join(["a node is dead", *more]), cluster.bench_after("kill", node, rate, seconds, *more))
            cluster.start(node)
        workload["faults"] = [{"at_s": 1, "do": "kill_region", "target": "eu-north", "for_s": 58}]
        cluster.workload.write_text(json.dumps(workload))
        time.sleep(8)  # for the leads to return
        report("a region dies", cluster.bench(rate, seconds, "--reuse", "--await-saving=false"))


def bucket(cluster, users):
    with slow_bucket(cluster.folder / "bucket") as url:
        disks(cluster, users, "--history-bucket", url)


if __name__ == "__main__":
    steps = {"load": load, "rebuild": rebuild, "bucket": bucket, "disks": disks}
    if len(sys.argv) != 5 or sys.argv[1] not in steps:
        sys.exit(__doc__)
    steps[sys.argv[1]](Cluster(*sys.argv[2:4]), int(sys.argv[4]))
