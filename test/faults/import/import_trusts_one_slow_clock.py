"""promises.md: "one clock may be wrong by any amount", and no key "expires more than about 2 s early".
An import follows a Valkey with 100 carts that live for an hour. The node at --addr is cut off from the other nodes, and its clock is
set back by 50 minutes. The carts must keep the time that they have left, or the import fail. With --control the clock is left alone."""
from lib.valkey import *
from lib.wall_clock import set_clock

isolate("-n")
keys, group = ["cart:{u%d}" % i for i in range(100)], 4242
with real(regions=("west", "east"), shards=1) as c, valkey() as source:
    c.stop("west-1"), os.setgid(group), c.start("west-1"), os.setgid(0)  # by which the firewall knows its packets
    need(c.healthy("west-1"), "the trial is void")
    Conn(f"127.0.0.1:{source.port}").load(("SET", key, "kettle", "EX", 3600) for key in keys)
    run = subprocess.Popen([c.binary, "import", "--from", f"redis://127.0.0.1:{source.port}", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    need(any(line.startswith("Following") for line in run.stderr), "the trial is void")
    peers = {c.port(n) + 1 for n in c.names()}
    subprocess.run(["nft", f"table inet cut {{ chain leaving {{ type filter hook output priority 0; meta skgid {group} th dport {peers} drop; "
                           f"th dport {c.port('west-1') + 1} drop; th sport {c.port('west-1') + 1} drop; }}; }}"], check=True)
    set_clock(c.procs["west-1"].pid, 0 if "--control" in sys.argv else -3000), time.sleep(8)
    run.send_signal(signal.SIGUSR1)
    c.wait(lambda: run.poll() is not None, 40)
    subprocess.run(["nft", "delete table inet cut"], check=True)
    print(run.stderr.read(), "exit", run.wait())
    time.sleep(2)
    left = min(until_answered(lambda: c.conn("east-1").pipeline([("TTL", key) for key in keys]), 20, "no read"))
    need(run.returncode != 0 or left > 3400, f"a cart has {left} s left in the cluster, and {source.ask('TTL', keys[0])} s in the source")
