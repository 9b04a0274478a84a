"""moving-data.md: the import stops if the source has restarted, "or its cluster has gained or lost a primary, and it differs from the copies". Otherwise it "goes on by itself".

An import follows a Redis 6 cluster ($REDIS6_SERVER) whose 300 sessions expire in a day. Nobody writes. One primary is emptied with `redis-cli --cluster reshard`.
The import must go on and cut over. With --restart the source is a lone server that restarts with all its data. With --control no key has an expiry, and with --valkey the source is Valkey."""
from lib.valkey import *

isolate("-n")
tool = os.path.join(os.path.dirname(os.environ["REDIS6_SERVER"]), "redis-cli")
if "--valkey" not in sys.argv:
    os.environ["VALKEY_SERVER"] = os.environ["REDIS6_SERVER"]
lone, life = "--restart" in sys.argv, () if "--control" in sys.argv else ("EX", 86400)
o = ("--appendonly", "yes", "--cluster-enabled", "no" if lone else "yes")
cli = lambda *w: subprocess.run([tool, "--cluster", *w], input="yes\n" * 9, capture_output=True, text=True, timeout=100)
with real(shards=1, regions=("west", "east")) as c, valkey(*o) as a, valkey(*o, port=7001) as b, valkey(*o, port=7002) as small:
    if not lone:
        for s, slots in (a, range(8000)), (b, range(8000, 16300)), (small, range(16300, 16384)):
            s.ask("CLUSTER", "ADDSLOTS", *slots), s.ask("CLUSTER", "SET-CONFIG-EPOCH", s.port)
        a.ask("CLUSTER", "MEET", "127.0.0.1", 7001), a.ask("CLUSTER", "MEET", "127.0.0.1", 7002)
        need(c.wait(lambda: all("cluster_state:ok" in s.ask("CLUSTER", "INFO") for s in (a, b, small)), 20), "the trial is void: no cluster")
    for s in a, b, small:
        Conn(f"127.0.0.1:{s.port}").pipeline([("SET", f"session:{i}", "valid", *life) for i in range(300)])
    run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    watchdog = threading.Timer(170, run.kill)
    watchdog.start()
    try:
        need(any(line.startswith("Following:") for line in run.stdout), "the trial is void: the import never followed")
        if lone:
            a.restart()
        else:
            done = cli("reshard", "127.0.0.1:7000", "--cluster-from", small.ask("CLUSTER", "MYID"), "--cluster-to", b.ask("CLUSTER", "MYID"), "--cluster-slots", "84", "--cluster-yes")
            need(a.ask("DBSIZE") + b.ask("DBSIZE") == 300, "the trial is void: " + done.stdout[-500:] + done.stderr)
        time.sleep(8)
        run.send_signal(signal.SIGUSR1)
        print(*run.stdout.read().splitlines()[-4:], f"exit {run.wait()}", sep="\n")
    finally:
        watchdog.cancel(), run.kill()
    sys.exit(run.returncode)
