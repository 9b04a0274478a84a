"""moving-data.md: "If that server has restarted without most of its keys, the import stops, and keeps their copies."
An import follows a Valkey with 1,000 carts. That restarts empty, and its application goes on: 100 users add an item.
The cluster has the only copies, and must keep them. With --control, nobody writes after the restart."""
from lib.valkey import *

keys = ["cart:{u%d}" % i for i in range(1000)]
with real(regions=("west", "east"), shards=2) as c, valkey() as source:
    add = lambda keys, item: Conn(f"127.0.0.1:{source.port}").load(("HSET", key, item, 1) for key in keys)
    add(keys, "kettle")
    run = subprocess.Popen([c.binary, "import", "--from", f"redis://127.0.0.1:{source.port}", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    need(any(line.startswith("Following") for line in run.stderr), "the trial is void")
    source.restart()
    add([] if "--control" in sys.argv else keys[:100], "tulips")
    c.wait(lambda: run.poll() is not None, 20), run.kill()
    print(run.stderr.read())
    time.sleep(2)
    kept = sum(until_answered(lambda: c.conn("west-1").pipeline([("HEXISTS", key, "kettle") for key in keys]), 20, "no read"))
    need(kept == len(keys), f"only {kept} of {len(keys)} copies were kept")
