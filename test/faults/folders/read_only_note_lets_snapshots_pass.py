"""The disks under all machines' notes become read-only, and the data disks are imaged. A client writes. The power fails, and the machines boot
on the images, with their notes writable again. No write that was confirmed may be missing. A node must also stop on SIGTERM meanwhile."""
from lib.folders import *


def mount(c, options):
    for n in c.names():
        need(c.wait(lambda: subprocess.run(["mount", *options.split(), f"{c.machine[n]}/cache"]).returncode == 0, 5), "the trial is void: no mount")


def prepare(c):
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
    mount(c, "-t tmpfs none")


def balance():
    with contextlib.suppress(OSError):
        return None if isinstance(reply := c.conn("west-1")("GET", "balance"), Error) else reply


with site(prepare, shards=1, regions=("west", "east")) as c:
    c.conn("west-1").load([("SET", "balance", "old")])
    time.sleep(3)
    mount(c, "-o remount,ro")
    images = {}
    for n in c.names():
        c.procs[n].send_signal(signal.SIGSTOP)
        images[n] = c.new_disk(n, c.disk[n])
        c.procs[n].send_signal(signal.SIGCONT)
    say("confirmed:", confirmed := c.wait(lambda: c.conn("west-1")("SET", "balance", "new") == "OK", 6))
    need("XDG_CACHE_HOME" in c.status()[1], "status does not name the notes")
    began = time.monotonic()
    c.stop("east-1")
    need(time.monotonic() - began < 15 and c.procs["east-1"].returncode == 0, "a node did not stop cleanly")
    c.kill(*c.names()), c.reboot(*c.names())
    for n in c.names():  # a disk's snapshot keeps the folders' inodes
        subprocess.run(f"find {c.disk[n]} ! -type d -delete; cp -a {images[n]}/. {c.disk[n]}", shell=True, check=True)
    mount(c, "-o remount,rw")
    c.start(*c.names())
    c.wait(balance, 20)
    say("the balance is", read := balance())
    need(read != "old" if confirmed else read, "a confirmed write is gone, or sound folders are not served")
