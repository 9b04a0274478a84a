"""us-west is undrained, and bids for its lanes. 300 ms later one of its nodes gets SIGTERM, and hands over the lead of cells that have sealed a lane
and not yet taken it. Those lanes have no owner for about 1.5 s. failures.md, "Restarting on purpose": "Clients of other nodes see no error."
--control: the SIGTERM comes once the lanes are back.  --undrain-only: no SIGTERM. --stand-in: it goes to a node of us-east."""
from lib.wires import *

victim = "us-east-1" if "--stand-in" in sys.argv else "us-west-1"
with wired(shards=12) as c:
    u = Users(c)
    for door in "us-west-2", "us-east-2":
        u.add(door, "us-west", count=24, pause=0.25)
    u.start()
    failed = []
    for delay in 0.2, 0.26, 0.32:
        need(c.healthy("us-west-2", 40), "the cluster is not healthy")
        time.sleep(9)
        need(c.run("us-west-2", "drain")[0] == 0, "drain failed")
        time.sleep(10)
        began, sizes = time.monotonic(), {n: os.path.getsize(f"{c.dir}/{n}.log") for n in c.names()}
        need(c.run("us-west-2", "undrain")[0] == 0, "undrain failed")
        time.sleep(delay + 8 * ("--control" in sys.argv))
        if stops := "--undrain-only" not in sys.argv:
            c.stop(victim)
        time.sleep(5)
        errors, figure = u.between(began)
        lines = sorted(l for n in c.names() for l in open(f"{c.dir}/{n}.log").read()[sizes[n]:].splitlines())
        forced = [l for l in lines if "taking the lane over" in l and '"planned":false' in l]
        print(f"{delay} s: {figure}; {len(forced)} unplanned takeovers", set(errors) or "", flush=True)
        if "-v" in sys.argv and errors:
            print(*[l for l in lines if "lane" in l or "stop" in l], sep="\n")
        failed += errors
        if stops:
            c.start(victim)
    u.stop()
    need(not failed, f"clients of other nodes got {len(failed)} errors")
