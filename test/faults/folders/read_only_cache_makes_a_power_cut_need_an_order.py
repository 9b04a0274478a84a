"""The disks that hold the machines' notes become read-only, on two nodes in each of two regions. The data disks are sound, and status is healthy.
Then every node loses power, and starts again on its own folder. The cluster must come back by itself. With --control those disks stay writable."""
from lib.folders import *


def small_caches(c):
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "none", f"{c.machine[n]}/cache"], check=True)


with site(small_caches, shards=1) as c:
    c.conn("west-1").load([("SET", "balance", 100)])
    time.sleep(2)
    for n in () if "--control" in sys.argv else ("west-1", "west-2", "east-1", "east-2"):
        need(c.wait(lambda: subprocess.run(["mount", "-o", "remount,ro", f"{c.machine[n]}/cache"]).returncode == 0, 5), "the trial is void: no remount")
    time.sleep(6)
    failed, status = c.status()
    print(status)
    if failed or "TO DO" in status:
        sys.exit(print("status warns of it"))
    c.kill(*c.names())
    c.reboot(*c.names())
    c.start(*c.names())
    c.healthy("west-1", 45)
    print(c.status()[1])
    reply = c.conn("west-1")("GET", "balance")
    need(reply == "100", f"45 s after every node is back on its own folder, GET gives {reply!r}")
