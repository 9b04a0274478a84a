"""moving-data.md: "If that server has restarted without most of its keys, the import stops, and keeps their copies."
An import follows a Valkey cluster of two primaries, of which one has a fifth of the slots. That one restarts empty.
With --control, it has half of the slots."""
from lib.valkey import *

split = 8192 if "--control" in sys.argv else 3277
options = "--cluster-enabled", "yes", "--cluster-announce-ip", "127.0.0.1"
with real(regions=("west", "east"), shards=2) as c, valkey(*options) as small, valkey(*options, port=7001) as large:
    small.ask("CLUSTER", "ADDSLOTSRANGE", 0, split - 1), large.ask("CLUSTER", "ADDSLOTSRANGE", split, 16383)
    small.ask("CLUSTER", "MEET", "127.0.0.1", large.port)
    need(c.wait(lambda: all("cluster_state:ok" in v.ask("CLUSTER", "INFO") for v in (small, large)), 20), "the trial is void")
    for v in small, large:
        Conn(f"127.0.0.1:{v.port}").pipeline([("SET", f"cart:{i}", "kettle") for i in range(5000)])
    run = subprocess.Popen([c.binary, "import", "--from", f"redis://127.0.0.1:{large.port}", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    need(any(line.startswith("Following") for line in run.stderr), "the trial is void")
    small.restart()
    if not c.wait(lambda: run.poll() is not None, 15):
        run.send_signal(signal.SIGUSR1)
    print(run.stderr.read(), "exit", run.wait())
    time.sleep(2)
    kept = until_answered(lambda: c.conn("west-1")("DBSIZE"), 20, "no read")
    need(kept == 5000, f"only {kept} of 5000 copies were kept")
