"""moving-data.md: the import stops if the source's "cluster has gained or lost a primary, and it differs from the copies", as "the cluster then has the only copies".

An import has copied a Valkey cluster of three primaries, and is interrupted. The source gains a fourth, which takes some slots and then dies for good. The operator runs
`valkey-cli --cluster fix`. The resumed import must not delete its copies of the lost keys. With --control the import is resumed once before the fourth dies.
With --suspended it is only suspended, and then woken."""
from lib.valkey import *
import atexit

suspended = "--suspended" in sys.argv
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

    def start(*flags):
        run = subprocess.Popen([*words, *flags], cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        atexit.register(run.kill)
        return run

    def follow():
        run = start("--follow")
        followed = any(line.startswith("Following:") for line in run.stdout)
        run.send_signal(signal.SIGSTOP) if suspended else (run.terminate(), run.wait())
        need(followed and count() == 3000, "the trial is void: the import never followed")
        return run
    run = follow()
    cli("add-node", "127.0.0.1:7003", "127.0.0.1:7000"), up(added), time.sleep(3)
    cli("reshard", "127.0.0.1:7000", "--cluster-from", "all", "--cluster-to", added.ask("CLUSTER", "MYID"), "--cluster-slots", "600", "--cluster-yes")
    need(added.ask("DBSIZE") > 0, "the trial is void: no key has moved")
    "--control" in sys.argv and follow()
    added.process.kill(), added.process.wait(), time.sleep(4)
    cli("fix", "127.0.0.1:7000", "--cluster-fix-with-unreachable-primaries"), up(a, b, d), time.sleep(3)
    run.send_signal(signal.SIGCONT) if suspended else (run := start())
    output = run.communicate("\n", timeout=170)[0]
    print(*output.splitlines()[-4:], f"exit {run.returncode}; the cluster has {count()} of 3000 orders", sep="\n")
    sys.exit(count() != 3000)
