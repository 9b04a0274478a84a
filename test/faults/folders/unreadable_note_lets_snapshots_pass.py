"""failures.md: "A node that has a note and cannot update it steps aside until it can."

As read_only_note_lets_snapshots_pass.py, but the file systems under the notes shut down, and so give EIO to reads too. The nodes step aside,
and the operator restarts them. The data disks are imaged, and a client writes. The power fails, and the machines boot on the images, with
their notes sound again. No confirmed write may be missing. With --control the nodes are not restarted.
With --unmounted the failed volumes are unmounted before the restart, and status then warns of nothing."""
from lib.folders import *
import fcntl, struct


def sh(command):
    subprocess.run(command, shell=True, check=True)


def prepare(c):
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        sh(f"cd {c.machine[n]}; truncate -s 16M image; mkfs.ext4 -q image; mount -o loop image cache")


def ask(*words):
    with contextlib.suppress(OSError):
        return None if isinstance(reply := c.conn("west-1")(*words), Error) else reply


with site(prepare, shards=1, regions=("west", "east")) as c:
    c.conn("west-1").load([("SET", "balance", "old")])
    time.sleep(3)
    for n in c.names():
        fcntl.ioctl(fd := os.open(f"{c.machine[n]}/cache", os.O_RDONLY), 0x8004587D, struct.pack("I", 0))  # EXT4_IOC_SHUTDOWN
        os.close(fd)
    time.sleep(3)
    need(not ask("SET", "other", 1), "the nodes did not step aside")
    if "--control" not in sys.argv:
        c.stop(*c.names())
        for n in c.names() if "--unmounted" in sys.argv else ():
            sh(f"umount {c.machine[n]}/cache")
        c.start(*c.names())
    say("writes are taken again after", c.wait(lambda: ask("SET", "other", 1), 10))
    images = {}
    for n in c.names():
        c.procs[n].send_signal(signal.SIGSTOP)
    for n in c.names():
        images[n] = c.new_disk(n, c.disk[n])
    for n in c.names():
        c.procs[n].send_signal(signal.SIGCONT)
    say("confirmed after", confirmed := c.wait(lambda: ask("SET", "balance", "new"), 6), "and status warns:", "XDG_CACHE_HOME" in c.status()[1])
    c.kill(*c.names()), c.reboot(*c.names())
    for n in c.names():  # a disk's snapshot keeps the folders' inodes
        sh(f"find {c.disk[n]} ! -type d -delete; cp -a {images[n]}/. {c.disk[n]}; cd {c.machine[n]}; umount -q cache; mount -o loop image cache")
    c.start(*c.names())
    c.wait(lambda: ask("GET", "balance"), 20)
    say("the balance is", read := ask("GET", "balance"))
    need(not confirmed or read != "old", "a confirmed write is gone")
