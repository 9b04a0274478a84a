"""promises.md assumes only that a write's holders are not on "snapshots that are put back together with the node's note".

No machine can keep a note, and none reboots. The disks are imaged, and a client writes. All nodes start without their volumes, and the operator follows status and runs `found`.
The nodes then start on the images. The old value must not be served. With --control nobody runs `found`. With --container each start has a new, writable cache. With --notes the machines keep theirs."""
from lib.folders import *


def prepare(c):
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        if not {"--container", "--notes"} & set(sys.argv):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", f"{c.machine[n]}/cache"], check=True)


def start():
    for n in c.names() if "--container" in sys.argv else ():
        shutil.rmtree(f"{c.machine[n]}/cache/homestead", ignore_errors=True)
    c.start(*c.names())


def balance():
    with contextlib.suppress(OSError):
        return None if isinstance(reply := c.conn("west-1")("GET", "balance"), Error) else reply


with site(prepare, shards=1, regions=("west", "east")) as c:
    c.conn("west-1").load([("SET", "balance", "old")])
    time.sleep(2)
    c.kill(*c.names())
    disks, images = dict(c.disk), {n: c.new_disk(n, c.disk[n]) for n in c.names()}
    start()
    need(c.wait(balance, 30) and c.wait(lambda: c.conn("west-1")("SET", "balance", "new") == "OK", 30), "the trial is void: no write")
    c.kill(*c.names())
    c.disk.update({n: c.new_disk(n) for n in c.names()})
    start(), time.sleep(6)
    say(c.status()[1])
    if "--control" not in sys.argv:
        say(c.run("west-1", "found")), c.healthy("west-1", 10)
    c.kill(*c.names())
    for n in c.names():  # a disk's snapshot keeps the folders' inodes
        c.disk[n] = disks[n]
        subprocess.run(f"find {c.disk[n]} ! -type d -delete; cp -a {images[n]}/. {c.disk[n]}", shell=True, check=True)
    start()
    c.wait(balance, 20)
    say("the balance is", read := balance(), "\n" + c.status()[1])
    need(read != "old", "a confirmed write is gone")
