"""East's nodes were replaced as deploying.md says ("Copy out and start just the new nodes"). west then loses its disks, and is started
as failures.md says, "with their old configuration and empty folders". east's new nodes dial it, and it ignores them. Status says that no running
node has the data, and offers `found`.  --control: west gets the current topology.toml."""
from lib.real import *

isolate("-m", "-n")
with real(regions=("west", "east"), shards=2) as c:
    c.conn("west-1")("SET", "balance:{west/u1}", 800)
    files = {path: open(path).read() for n in c.regions["west"] for path in [f"{c.dir}/homestead-config/{n}/topology.toml"]}
    old, new = list(c.regions["east"]), ["east-4", "east-5", "east-6"]
    c.regions["east"] += new
    c.init()
    c.start(*new)
    need(c.run("east-1", "nodes", "add", *new, "--no-wait")[0] == 0 and c.run("east-1", "nodes", "drain", *old)[0] == 0, "the nodes were not replaced")
    c.power_off(*old, *c.regions["west"])
    for n in old + c.regions["west"]:
        shutil.rmtree(c.data(n))
    for path, text in ({} if "--control" in sys.argv else files).items():
        open(path, "w").write(text)
    c.start(*c.regions["west"])
    served = c.wait(lambda: c.ready("west-1", 1) and c.conn("west-1")("GET", "balance:{west/u1}") == "800", 30)
    need(served, "west has not joined after 30 s: " + c.run("west-1", "status")[1].splitlines()[-2])
    print(f"west serves after {served} s")
