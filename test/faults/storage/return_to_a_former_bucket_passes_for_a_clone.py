"""A node is given another history bucket, and later its first one again, each time by a reboot (as a new pod is). It then takes its own
earlier claim for a clone's, and deletes nothing in the bucket until an operator acts. --control reboots it twice with the same bucket."""
from lib.real import *
import glob

with real(regions=("west", "east"), shards=1) as c:
    n = "west-3"
    text = open(path := f"{c.dir}/homestead-config/{n}/homestead.toml").read()
    for bucket in "first", "first" if "--control" in sys.argv else "second", "first":
        c.power_off(n)
        open(path, "w").write(f'history_bucket = "{folder_bucket(f"{c.dir}/{bucket}")}"\n{text}')
        c.start(n)
        need(c.ready(n, 60), "the trial is void: the node is not ready")
        time.sleep(18)
        need(glob.glob(f"{c.dir}/{bucket}/*/*/west/{n}.claim-*"), "the trial is void: no claim")
    due = lambda: float(re.findall(r"(?m)^homestead_purges_due (\S+)", c.http(n, "/metrics"))[0])
    time.sleep(30)
    c.wait(lambda: not due(), 70)
    alarms = [line for line in open(f"{c.dir}/{n}.log") if "a copy of this node" in line]
    print(*alarms, c.run("west-1", "status")[1])
    need(not alarms and not due(), f"no clone exists, but the node says that one does, and has {due():.0f} purges due")
