"""A region is removed, and every folder then loses all but its founding. The commands that status gives must make the cluster healthy."""
from lib.folders import *

with site(shards=1, regions=("west", "east", "asia", "eu")) as c:
    need(c.run("west-1", "regions", "remove", "eu")[0] == 0, "the trial is void: the region was not removed")
    c.kill(*c.regions.pop("eu"))
    c.init()
    c.stop(*c.names())
    for n in c.names():
        lost, c.disk[n] = c.disk[n], c.new_disk(n)
        shutil.copy(f"{lost}/founding", c.disk[n])
    c.start(*c.names())
    for _ in range(8):
        if c.healthy("west-1", 6):
            break
        status = c.status()[1]
        for words in c.advised(status) or [line.split() for line in re.findall(r"homestead (regions remove eu --addr \S+)", status)]:
            say(c.order(words))
    else:
        need(False, status)
