"""A cluster has had a region added. After a power cut all nodes start without their data. The added region's nodes run and can be reached,
so status must not call it silent, nor advise starting it or declaring it lost. With --control its machines are new."""
from lib.folders import *

with site(shards=1) as c:
    c.regions["asia"] = ["asia-1", "asia-2", "asia-3"]
    c.init()
    c.start(*c.regions["asia"])
    failed, said = c.run("west-1", "regions", "add", "asia", timeout=200)
    need(not failed and c.healthy("west-1", 60), "the trial is void: " + said)
    c.conn("west-1").load([("SET", "k", 1)])
    time.sleep(5)
    c.kill(*c.names())
    c.reboot(*c.names())
    for n in c.names():
        old, c.disk[n] = c.disk[n], c.new_disk(n)
        shutil.copy(f"{old}/founding", c.disk[n])
        if "--control" in sys.argv and n in c.regions["asia"]:
            c.machine[n] = c.new_machine(n)
    c.start(*c.names())
    c.wait(lambda: "Volumes may not be mounted" in c.status()[1], 20)
    print(status := c.status()[1])
    need(all(map(c.up, c.names())), "the trial is void: a node has exited")
    need("Volumes may not be mounted" in status, "status blames a running region, and says nothing of the missing folders")
