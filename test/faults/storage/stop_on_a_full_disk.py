"""Another program fills a node's disk, so that its writes wait for room. SIGTERM must then end it with status 0, and not with the
message for which the manual says to replace the disk. Once there is room it must come back."""
from lib.folders import *

NODE = "west-3"


def small_disk(c):
    c.machine[NODE], c.disk[NODE] = c.new_machine(NODE), c.new_disk(NODE)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "none", c.disk[NODE]], check=True)


def log():
    return open(f"{c.dir}/{NODE}.log").read()


def waits():
    subprocess.run(f"cat /dev/zero >> {c.disk[NODE]}/other", shell=True, stderr=subprocess.DEVNULL)
    return "waiting for room on the disk" in log()


with site(small_disk, shards=1, regions=("west", "east")) as c:
    c.conn("west-1").load(("SET", f"key{i}", os.urandom(1000).hex()) for i in range(1000))
    need(c.wait(waits, 60), "the trial is void: no write waits")
    c.stop(NODE)
    need(c.procs[NODE].returncode == 0 and "cannot go on safely" not in log(), log()[-400:])
    os.remove(f"{c.disk[NODE]}/other")
    c.start(NODE)
    need(c.healthy("west-1", 60), "the node did not come back")
