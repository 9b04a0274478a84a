"""moving-data.md: "If that server has restarted empty, or without most of its keys, the import stops, and keeps their copies."
An import of 100 counters is interrupted. Its source, which has `appendonly yes`, restarts on an empty disk, and its application counts on.
The import is run again, and must keep the only copies. --control: `appendonly no`. --old: on v0.7.0."""
from lib.valkey import *

keys = ["sold:{s%d}" % i for i in range(100)]
options = "--appendonly", "no" if "--control" in sys.argv else "yes"
with real("0afbe02d" if "--old" in sys.argv else None, regions=("west", "east"), shards=2) as c:
    with valkey(*options) as source:
        words = [c.binary, "import", "--from", f"redis://127.0.0.1:{source.port}", "--addr", c.addr("west-1")]
        Conn(f"127.0.0.1:{source.port}").load(("SET", key, 5000) for key in keys)
        run = subprocess.Popen([*words, "--follow"], cwd=c.dir, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        need(any(line.startswith("Following") for line in run.stderr), "the trial is void")
        run.send_signal(signal.SIGINT), run.wait()
    with valkey(*options) as source:
        need(source.ask("DBSIZE") == 0, "the trial is void: the source is not empty")
        Conn(f"127.0.0.1:{source.port}").pipeline([("INCR", key) for key in keys[:60]])
        print("exit", subprocess.run(words, cwd=c.dir, timeout=60).returncode)
    time.sleep(2)
    kept = until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "no read").count("5000")
    need(kept == len(keys), f"only {kept} of {len(keys)} copies were kept")
