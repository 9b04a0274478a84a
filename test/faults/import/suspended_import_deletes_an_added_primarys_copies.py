"""moving-data.md: the import stops if the source's "cluster has gained or lost a primary or moved slots, and it differs from the copies".

An import follows a Valkey cluster of three primaries, and is suspended. The source gains a fourth, which takes some slots and then dies for good. The operator runs
`valkey-cli --cluster fix`, and wakes the import. It must not delete its copies of the lost keys."""
from lib.valkey import *

isolate("-n")
o = ("--cluster-enabled", "yes", "--cluster-node-timeout", "2000")
cli = lambda *w: subprocess.run([os.path.join(os.path.dirname(os.environ["VALKEY_SERVER"]), "valkey-cli"), "--cluster", *w], input="yes\n" * 9, capture_output=True, text=True, timeout=100)
with real(shards=1, regions=("west", "east")) as c, valkey(*o) as a, valkey(*o, port=7001) as b, valkey(*o, port=7002) as d, valkey(*o, port=7003) as added:
    up = lambda *all: need(c.wait(lambda: all_ok(all), 30), "the trial is void: the source is down")
    all_ok = lambda servers: all("cluster_state:ok" in s.ask("CLUSTER", "INFO") for s in servers)
    cli("create", "127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002", "--cluster-yes"), up(a, b, d)
    for s in a, b, d:
        Conn(f"127.0.0.1:{s.port}").pipeline([("SET", f"order:{i}", "paid") for i in range(3000)])
    words = [c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1")]
    count = lambda: until_answered(lambda: c.conn("west-1")("DBSIZE"), 20, "the trial is void: no answer")
    run = subprocess.Popen([*words, "--follow"], cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        need(any(line.startswith("Following:") for line in run.stdout) and count() == 3000, "the trial is void: the import never followed")
        run.send_signal(signal.SIGSTOP)
        cli("add-node", "127.0.0.1:7003", "127.0.0.1:7000"), up(added), time.sleep(3)
        cli("reshard", "127.0.0.1:7000", "--cluster-from", "all", "--cluster-to", added.ask("CLUSTER", "MYID"), "--cluster-slots", "600", "--cluster-yes")
        need(added.ask("DBSIZE") > 0, "the trial is void: no key has moved")
        added.process.kill(), added.process.wait(), time.sleep(4)
        cli("fix", "127.0.0.1:7000", "--cluster-fix-with-unreachable-primaries"), up(a, b, d), time.sleep(3)
        run.send_signal(signal.SIGCONT)
        output = run.communicate("\n", timeout=170)[0]
    finally:
        run.kill()
    print(*output.splitlines()[-4:], f"exit {run.returncode}; the cluster has {count()} of 3000 orders", sep="\n")
    sys.exit(count() != 3000 or run.returncode == 0)
