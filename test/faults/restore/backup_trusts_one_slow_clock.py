"""backups.md: when `backup create` ends, "the backup has every write that was confirmed before it began".
promises.md: "one clock may be wrong by any amount", and a node that cannot tell the date "refuses the requests that need the date".

A backup is made. us-west is cut off from the other regions, and the clock of one of its nodes is set back by an hour. us-east confirms
100 orders. Five seconds later the backup is brought up to date through that node. It must have the orders, or fail.
With --control the clock is left alone. With --two-regions there is no cut: one of two regions has slow clocks."""
from lib.real import *
from lib.wall_clock import set_clock

error = 0 if "--control" in sys.argv else -3600
keys = ["order:{us-east/u%d}" % i for i in range(100)]


def trial(binary, folder, west, east, fault, mend):
    def run(*words):
        done = subprocess.run([binary, *words], capture_output=True, text=True, timeout=120)
        print(*words[:2], "exits with", done.returncode, "and says:", (done.stderr + done.stdout).strip().splitlines()[-1])
        return done.returncode

    url, conn = folder_bucket(f"{folder}/backup"), Conn(east)
    conn.load([("SET", "old:{us-east/u0}", 1)])
    need(run("backup", "create", "--no-encrypt", "--to", url, "--addr", west) == 0, "the trial is void")
    fault(), time.sleep(5)
    conn.load(("SET", key, "kettle") for key in keys)
    time.sleep(5)
    print("100 orders were confirmed 5 s before", time.strftime("%T", time.gmtime()))
    if run("backup", "create", "--no-encrypt", "--to", url, "--addr", west):
        sys.exit(0 if error else "the trial is void")
    mend(), time.sleep(5)
    conn.load(("DEL", key) for key in keys)
    run("restore", "--from", url, "--match", "*", "--at", "latest", "--replace", "--addr", east)
    time.sleep(3)
    back = until_answered(lambda: conn("EXISTS", *keys), 20, "no read")
    print(back, "of 100 orders came back")
    sys.exit(back != 100)


if "--two-regions" in sys.argv:
    with real(regions=("us-west", "us-east"), shards=2) as c:
        skew = lambda by: [set_clock(c.procs[n].pid, by) for n in c.regions["us-west"]]
        trial(c.binary, c.dir, c.addr("us-west-1"), c.addr("us-east-1"), lambda: skew(error), lambda: skew(0))
with cluster("--shards", "2") as c:
    node = c.nodes("us-west")[0]
    trial(c.binary, c.dir, node["addr"], c.nodes("us-east")[0]["addr"],
          lambda: (c.fault("cut", "us-west"), set_clock(node["pid"], error)), lambda: (set_clock(node["pid"], 0), c.fault("heal")))
