"""moving-data.md: the import stops if the source's "cluster has gained or lost a primary or moved slots, and it differs from the copies".

An import has copied a Valkey cluster, and is interrupted. A new primary takes some slots of the first, and dies for good. The operator
gives them back, without their keys. The first then fails over to its replica. The resumed import must not delete its copies of the lost keys.
With --control there is only the failover, and then a write. The import must go on by itself."""
from lib.valkey import *

isolate("-n")
control, o = "--control" in sys.argv, ("--cluster-enabled", "yes", "--cluster-node-timeout", "2000", "--repl-diskless-sync-delay", "0")
cli = lambda *w: subprocess.run([os.path.join(os.path.dirname(os.environ["VALKEY_SERVER"]), "valkey-cli"), "--cluster", *w], input="yes\n" * 9, capture_output=True, text=True, timeout=100)
with real(shards=1, regions=("west", "east")) as c, contextlib.ExitStack() as ending:
    first, second, third, replica, added = (ending.enter_context(valkey(*o, port=7000 + i)) for i in range(5))
    up = lambda *servers: need(c.wait(lambda: all("cluster_state:ok" in s.ask("CLUSTER", "INFO") for s in servers), 30), "the trial is void: the source is down")
    count = lambda: until_answered(lambda: c.conn("west-1")("DBSIZE"), 20, "the trial is void: no answer")
    words = [c.binary, "import", "--from", "redis://127.0.0.1:7001", "--addr", c.addr("west-1")]
    cli("create", "127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002", "--cluster-yes"), up(first, second, third)
    cli("add-node", "127.0.0.1:7003", "127.0.0.1:7000", "--cluster-slave", "--cluster-master-id", first.ask("CLUSTER", "MYID"))
    need(c.wait(lambda: "master_link_status:up" in replica.ask("INFO", "replication"), 30), "the trial is void: the replica never synced")
    for s in first, second, third:
        Conn(f"127.0.0.1:{s.port}").pipeline([("SET", f"order:{i}", "paid") for i in range(3000)])
    time.sleep(3)
    run = subprocess.Popen([*words, "--follow"], cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    ending.callback(run.kill)
    need(any(line.startswith("Following:") for line in run.stdout) and count() == 3000, "the trial is void: the import never followed")
    run.terminate(), run.wait()
    if not control:
        slots = first.ask("CLUSTER", "SLOTS")[0][:2]
        cli("add-node", "127.0.0.1:7004", "127.0.0.1:7000"), up(added), time.sleep(3)
        cli("reshard", "127.0.0.1:7000", "--cluster-from", first.ask("CLUSTER", "MYID"), "--cluster-to", name := added.ask("CLUSTER", "MYID"), "--cluster-slots", "100", "--cluster-yes")
        need(added.ask("DBSIZE") > 0, "the trial is void: no key has moved")
        added.process.kill(), added.process.wait(), time.sleep(4)
        for s in first, second, third, replica:
            Conn(f"127.0.0.1:{s.port}")("CLUSTER", "FORGET", name)
        first.ask("CLUSTER", "ADDSLOTSRANGE", 0, 99), up(first, second, third, replica), time.sleep(3)
        need(first.ask("CLUSTER", "SLOTS")[0][:2] == slots, "the trial is void: the slots are not as before")
    first.process.kill(), first.process.wait()
    need(c.wait(lambda: "role:master" in replica.ask("INFO", "replication"), 40), "the trial is void: no failover")
    up(second, third, replica), time.sleep(2)
    control and Conn("127.0.0.1:7003").pipeline([("SET", f"order:{i}", "sent") for i in range(3000)])
    done = subprocess.run(words, cwd=c.dir, capture_output=True, text=True, timeout=170)
    print(*(done.stdout + done.stderr).splitlines()[-4:], f"exit {done.returncode}; the cluster has {count()} of 3000 orders", sep="\n")
    sys.exit(count() != 3000 or control and done.returncode != 0)
