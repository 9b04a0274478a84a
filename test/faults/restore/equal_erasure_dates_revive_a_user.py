"""The original cluster's clocks are ten minutes fast while Ann is first erased. She comes back, and a whole restore copies the cluster.
She is then erased in the original, comes back there, and orders. LAST of all, she is erased in the copy. A catch-up must leave her out.
--control has right clocks.  --twice erases her twice in the original."""
from lib.backups import *
from lib.wall_clock import set_clock

with real(shards=1) as old, real(regions=("west", "east"), shards=1, port=14500) as new:
    url = folder_bucket(f"{old.dir}/backups")
    back_up = lambda: need((d := old.run("west-1", "backup", "create", "--no-encrypt", "--to", url))[0] == 0, "the trial is void: " + d[1])
    restore = lambda *more: tool(new, "restore", "--from", url, "--addr", new.addr("west-1"), *more)
    def clocks(ahead):
        for n in old.regions["west"] if "--region" in sys.argv else old.regions["west"][:1] if "--node" in sys.argv else old.names():
            set_clock(old.procs[n].pid, ahead)
        time.sleep(10)
    ask(old, "west-1", "SET", "name:{west/ann}", "Ann")
    control or clocks(600)
    ask(old, "west-1", "HS.ERASE", "{west/ann}")
    control or clocks(0)
    ask(old, "west-1", "SET", "name:{west/ann}", "Ann")
    back_up()
    need((d := restore()).returncode == 0, "the trial is void: " + said(d))
    for _ in range(1 + ("--twice" in sys.argv)):
        ask(old, "west-1", "HS.ERASE", "{west/ann}")
        ask(old, "west-1", "SET", "address:{west/ann}", "private")
        back_up()
    time.sleep(2)
    print("erased in the copy:", ask(new, "west-1", "HS.ERASE", "{west/ann}"))
    for more in [], ["--replace", "--at", "latest"]:
        print(said(restore("--other-cluster", "--break-sends", "--match", "*", *more)))
    need((got := ask(new, "west-1", "GET", "address:{west/ann}")) is None, f"erased here after the moment, but she is back: {got}")
