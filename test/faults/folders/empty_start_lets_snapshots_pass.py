"""failures.md: a node that has never had a note goes on, and its folder counts until a reboot, as its marks then show any snapshot.

No machine can keep a note, and none reboots. The disks are imaged, and a client writes. Two nodes of each region start without their volumes,
and then on the images, while the third was down throughout. The old value must not be served. With --control they go straight to the images."""
from lib.folders import *

HOLDERS = "west-1", "west-2", "east-1", "east-2"


def prepare(c):
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", f"{c.machine[n]}/cache"], check=True)


def balance():
    with contextlib.suppress(OSError):
        return None if isinstance(reply := c.conn("west-1")("GET", "balance"), Error) else reply


with site(prepare, shards=1, regions=("west", "east")) as c:
    c.conn("west-1").load([("SET", "balance", "old")])
    time.sleep(2)
    c.kill(*c.names())
    disks, images = dict(c.disk), {n: c.new_disk(n, c.disk[n]) for n in HOLDERS}
    c.start(*HOLDERS)
    need(c.wait(balance, 30) and c.wait(lambda: c.conn("west-1")("SET", "balance", "new") == "OK", 30), "the trial is void: no write")
    c.kill(*HOLDERS)
    c.start("west-3", "east-3")
    if "--control" not in sys.argv:
        c.disk.update({n: c.new_disk(n) for n in HOLDERS})
        c.start(*HOLDERS), time.sleep(8), c.kill(*HOLDERS)
    for n in HOLDERS:  # a disk's snapshot keeps the folders' inodes
        c.disk[n] = disks[n]
        subprocess.run(f"find {c.disk[n]} ! -type d -delete; cp -a {images[n]}/. {c.disk[n]}", shell=True, check=True)
    c.start(*HOLDERS)
    c.wait(balance, 20)
    say("the balance is", read := balance())
    need(read != "old", "a confirmed write is gone")
    need("last served from" in c.status()[1], "status does not ask for the folders\n" + c.status()[1])
