"""An import should not stop for a source that has lost nothing.

An import of a Valkey cluster is interrupted. One primary gives an empty slot to another, and later hands over to its replica with CLUSTER FAILOVER, which loses nothing.
The application updates its keys. The resumed import must go on. With --control no slot moves."""
from lib.valkey import *

isolate("-n")
o = ("--cluster-enabled", "yes", "--repl-diskless-sync-delay", "0")
with real(shards=1, regions=("west", "east")) as c, valkey(*o) as a, valkey(*o, port=7001) as b, valkey(*o, port=7002) as d, valkey(*o, port=7003) as replica:
    for s, slots in (a, (0, 5000)), (b, (5001, 10000)), (d, (10001, 16383)):
        s.ask("CLUSTER", "ADDSLOTSRANGE", *slots), s.ask("CLUSTER", "SET-CONFIG-EPOCH", s.port)
    for s in b, d, replica:
        a.ask("CLUSTER", "MEET", "127.0.0.1", s.port)
    need(c.wait(lambda: all("cluster_state:ok" in s.ask("CLUSTER", "INFO") for s in (a, b, d, replica)), 20), "the trial is void: no cluster")
    replica.ask("CLUSTER", "REPLICATE", a.ask("CLUSTER", "MYID"))
    need(c.wait(lambda: "master_link_status:up" in replica.ask("INFO", "replication"), 20), "the trial is void: the replica never synced")
    write = lambda value: [Conn(f"127.0.0.1:{s.port}").pipeline([("SET", f"order:{i}", value) for i in range(30)]) for s in (a, b, d, replica)]
    write("new")
    words = [c.binary, "import", "--from", "redis://127.0.0.1:7001", "--addr", c.addr("west-1")]
    with subprocess.Popen([*words, "--follow"], cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        followed = any(line.startswith("Following:") for line in run.stdout)
        run.terminate()
    need(followed and a.ask("CLUSTER", "COUNTKEYSINSLOT", 5000) == 0, "the trial is void: the import never followed")
    if "--control" not in sys.argv:
        b.ask("CLUSTER", "SETSLOT", 5000, "IMPORTING", a.ask("CLUSTER", "MYID")), a.ask("CLUSTER", "SETSLOT", 5000, "MIGRATING", b.ask("CLUSTER", "MYID"))
        for s in b, a, d:
            s.ask("CLUSTER", "SETSLOT", 5000, "NODE", b.ask("CLUSTER", "MYID"))
    time.sleep(3), replica.ask("CLUSTER", "FAILOVER")
    need(c.wait(lambda: a.ask("ROLE")[0] == "slave", 20), "the trial is void: no failover")
    time.sleep(3), write("paid")
    done = subprocess.run(words, cwd=c.dir, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=170)
    print(*done.stdout.splitlines()[-3:], f"exit {done.returncode}", sep="\n")
    sys.exit(done.returncode)
