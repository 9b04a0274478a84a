"""Seed 662955 on real processes. us-east-1 logs a write alone, which its cell then logs again, and confirms.
Every other disk is then lost. That of us-east-1 never fails, so the write should be served or awaited.

    tail_is_overwritten.py control   the others are simply lost: the write survives
    tail_is_overwritten.py copy      us-east-2 first returns, sound, for as long as it takes to rebuild us-east-1
    tail_is_overwritten.py old       us-east-2 returns on a disk from between its election and the write

$NEW names a binary, and $PORT the first of 24 ports."""
import json, os, re, shutil, signal, subprocess, sys, tempfile, time
from lib.dev import Cluster, need, until_answered

MODE, PORT, KEY = sys.argv[1], int(os.environ.get("PORT", 20100)), "balance:{us-west/u1}"
FIRST, SECOND, THIRD = "us-east-1", "us-east-2", "us-east-3"


def lay_out(folder):
    """Two regions and one shard, on known ports."""
    ports, regions = (f"127.0.0.1:{p}" for p in range(PORT, PORT + 24)), ["us-west", "us-east"]
    nodes = [{"name": f"{r}-{i}", "region": r, "addr": next(ports), "peer": next(ports), "http": next(ports)} for r in regions for i in (1, 2, 3)]
    os.makedirs(folder)
    with open(folder + "/layout.json", "w") as f:
        json.dump({"version": 1, "id": "tail", "shards": 1, "regions": regions, "rtt_ms": [[0, 60], [60, 0]], "nodes": nodes,
                   "gateways": [{"region": r, "addr": next(ports)} for r in regions]}, f)


def script(c):
    node = lambda name: next(n for n in c.nodes() if n["name"] == name)
    logged = lambda name, text: open(node(name)["log"]).read().count(text)

    def await_log(names, text, before, seconds=20):
        paths, deadline = [node(n)["log"] for n in names], time.monotonic() + seconds
        while sum(open(p).read().count(text) for p in paths) <= before:
            need(time.monotonic() < deadline, f"{names} did not log {text!r}")
            time.sleep(0.0005)

    write = lambda conn: conn.do(KEY, ("INCRBY", KEY, 500), options=("ONCE", "top-up-1"))
    until_answered(lambda: c.conn("us-west")("SET", "other:{us-west/u2}", "before"), 10, "no first write")
    time.sleep(1)
    need(logged(FIRST, "leading the cell") and not logged(SECOND, "leading the cell"), "us-east-1 does not lead")

    # The leader logs the write while its followers' processes are down, and then loses power.
    conn, pids = c.conn("us-west"), [node(n)["pid"] for n in (SECOND, THIRD)]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.02)
    conn.sock.sendall(b"".join([b"*9\r\n"] + [b"$%d\r\n%s\r\n" % (len(w), w) for w in f"HS.DO {KEY} ONCE top-up-1 RUN 3 INCRBY {KEY} 500".encode().split()]))
    time.sleep(0.15)
    c.fault("power-off", FIRST)
    c.fault("cut", "us-west", "us-east")
    c.fault("start", SECOND, THIRD)
    await_log([SECOND, THIRD], "leading the cell", 0)
    time.sleep(0.3)
    if MODE == "old":
        c.fault("pause", SECOND)
        shutil.copytree(node(SECOND)["dir"], backup := c.dir + "/backup")
        c.fault("resume", SECOND)
    c.fault("heal")
    print("confirmed:", until_answered(lambda: write(c.conn("us-west")), 20, "the write was not confirmed"))
    print("us-east reads:", until_answered(lambda: c.conn("us-east", 1)("GET", KEY), 10, "no read"))

    c.fault("power-off", SECOND)
    c.fault("wipe", "us-west", THIRD)
    if MODE == "copy":
        c.fault("start", "us-west", FIRST, THIRD)
        await_log([FIRST], "leading the cell", logged(FIRST, "leading the cell"))
        time.sleep(1)
        c.fault("start", SECOND)
        pid = node(SECOND)["pid"]
        await_log([FIRST], "replaced the replica's data with a copy", 0)
        os.kill(pid, signal.SIGKILL)
    c.fault("wipe", "us-west", SECOND, THIRD)
    if MODE == "old":
        shutil.rmtree(node(SECOND)["dir"], ignore_errors=True)
        shutil.copytree(backup, node(SECOND)["dir"])
    c.fault("start", "us-west", "us-east")
    for _ in range(100):  # adapted: follows status's advice, as the emptied folders are now waited for. The sound one is never given up.
        time.sleep(0.3)
        status = subprocess.run([c.binary, "status", "--json", "--addr", node(FIRST)["addr"]], capture_output=True, text=True)
        for name in set(re.findall(r"`homestead declare-lost (us-\w+-\d)`", status.stdout)) - {FIRST}:
            subprocess.run([c.binary, "declare-lost", "--addr", node(name)["addr"], name], capture_output=True)
        if status.returncode == 0:
            break
    c.await_ready(60)
    other, balance = (until_answered(lambda: c.conn("us-west")("GET", k), 20, "no read") for k in ("other:{us-west/u2}", KEY))
    print(subprocess.run([c.binary, "status", "--addr", node(FIRST)["addr"]], capture_output=True, text=True).stdout)
    print(f"the earlier key reads {other!r}, and the confirmed balance of 500 reads {balance!r}")
    return balance == "500"


scratch = tempfile.mkdtemp()
binary = os.environ.get("NEW") or scratch + "/homestead"
need(os.environ.get("NEW") or subprocess.run(["go", "build", "-o", binary, "./cmd/homestead"]).returncode == 0, "build failed")
lay_out(scratch + "/dev")
cluster = Cluster(binary, scratch + "/dev", ["--port", "0", "--memory", "256MiB"])
try:
    cluster.start()
    kept = script(cluster)
finally:
    cluster.stop()
    if keep := os.environ.get("LOGS"):
        shutil.copytree(scratch + "/dev/logs", keep, dirs_exist_ok=True)
    shutil.rmtree(scratch, ignore_errors=True)
sys.exit(0 if kept else 1)
