#!/usr/bin/env python3
"""Prints the CPU time of a GET over 2,000 connections that do not pipeline, at a leader and at Valkey.

    tools/unpipelined/run.py BINARY... [--turns 5]

It needs Linux, six cores, and valkey-server and valkey-benchmark on the PATH. The servers take turns on the first core.
"""
import argparse, contextlib, json, os, pathlib, statistics, subprocess, sys, tempfile, time

sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "test/faults"))
from lib.dev import Conn

KEYS, REQUESTS = 100_000, 500_000
CORES = sorted(os.sched_getaffinity(0))


def on(cores, *command):
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def start(stack, command):
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    return process


def start_valkey(stack):
    process = start(stack, on(CORES[:1], "valkey-server", "--port", 7000, "--save", ""))
    time.sleep(1)
    return "127.0.0.1:7000", process.pid


def start_homestead(stack, binary):
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    process = start(stack, on(CORES[4:], binary, "dev", "--dir", folder, "--port", 0, "--shards", 1, "--rtt", "1ms"))
    manifest = pathlib.Path(folder, "cluster.json")
    while not manifest.exists() and process.poll() is None:
        time.sleep(0.1)
    nodes = json.loads(manifest.read_text())["nodes"]
    port = Conn(nodes[0]["addr"]).layout()[0][2][1]
    leader = next(n for n in nodes if any(a.endswith(f":{port}") for a in (n["addr"], n["cluster_addr"])))
    subprocess.run(["taskset", "-apc", str(CORES[0]), str(leader["pid"])], stdout=subprocess.DEVNULL, check=True)
    return leader["addr"], leader["pid"]


def cpu_seconds(pid):
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def micros_a_request(addr, pid):
    before = cpu_seconds(pid)
    subprocess.run(on(CORES[1:4], "valkey-benchmark", "-p", addr.split(":")[1], "-t", "get", "-c", 2000, "--threads", 3, "-r", KEYS, "-n", REQUESTS),
                   capture_output=True, check=True)
    return (cpu_seconds(pid) - before) * 1e6 / REQUESTS


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("binaries", nargs="+")
parser.add_argument("--turns", type=int, default=5)
options = parser.parse_args()
with contextlib.ExitStack() as stack:
    servers = {"valkey": start_valkey(stack), **{binary: start_homestead(stack, binary) for binary in options.binaries}}
    for addr, _ in servers.values():
        Conn(addr).load(("SET", f"key:{key:012d}", "xxx") for key in range(KEYS))
    time.sleep(3)
    turns = [{name: micros_a_request(*server) for name, server in servers.items()} for _ in range(options.turns)]
for name in servers:
    times = [turn[name] for turn in turns]
    ratio = statistics.median(turn["valkey"] / turn[name] for turn in turns)
    print(f"{name}: {statistics.median(times):.2f} µs ({min(times):.2f} to {max(times):.2f}), {ratio:.2f} times Valkey's rate a core")
