"""moving-data.md: the import stops if "the source has restarted or failed over, and differs from the copies", as "the cluster then has the only copies".

An import follows a Valkey cluster of three primaries without replicas. One dies for good, and the operator does what Valkey's manual says: `valkey-cli --cluster fix`, which gives
its slots, empty, to the others. The import must not delete its copies of the dead node's keys, which are the only ones. With --control the dead node restarts empty instead."""
from lib.valkey import *

control = "--control" in sys.argv
isolate("-n")
o = ("--cluster-enabled", "yes", "--cluster-node-timeout", "2000")
cli = lambda *w: subprocess.run([os.path.join(os.path.dirname(os.environ["VALKEY_SERVER"]), "valkey-cli"), "--cluster", *w], input="yes\n" * 9, capture_output=True, text=True, timeout=100)
with real(shards=1, regions=("west", "east")) as c, valkey(*o) as a, valkey(*o, port=7001) as b, valkey(*o, port=7002) as lost:
    cli("create", "127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002", "--cluster-yes")
    need(c.wait(lambda: all("cluster_state:ok" in s.ask("CLUSTER", "INFO") for s in (a, b, lost)), 20), "the trial is void: no cluster")
    for s in a, b, lost:
        Conn(f"127.0.0.1:{s.port}").pipeline([("SET", f"order:{i}", "paid") for i in range(300)])
    words = [c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), "--follow"]
    run = subprocess.Popen(words, cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    watchdog = threading.Timer(170, run.kill)
    watchdog.start()
    count = lambda: until_answered(lambda: c.conn("west-1")("DBSIZE"), 20, "the trial is void: no answer")
    try:
        need(any(line.startswith("Following:") for line in run.stdout) and count() == 300, "the trial is void: the import never followed")
        name = lost.ask("CLUSTER", "MYID")
        lost.process.kill(), lost.process.wait()
        time.sleep(4)
        if control:
            lost.start()
        else:
            print(cli("fix", "127.0.0.1:7000", "--cluster-fix-with-unreachable-primaries").stdout.splitlines()[-1])
        need(c.wait(lambda: "cluster_state:ok" in a.ask("CLUSTER", "INFO"), 30), "the trial is void: the source stays down")
        time.sleep(8)
        run.send_signal(signal.SIGUSR1)
        print(*run.stdout.read().splitlines()[-9:], sep="\n")
        print(f"exit {run.wait()}; the cluster has {count()} of 300 orders")
    finally:
        watchdog.cancel(), run.kill()
    sys.exit(count() != 300)
