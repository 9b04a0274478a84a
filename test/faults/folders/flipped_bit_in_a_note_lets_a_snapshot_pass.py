"""While a missing folder holds a confirmed write, the shard serves that write or waits.

eu is paused and west-3 is down, so a write is on west-1, west-2 and in east. Those two regions lose power. The volumes of west-1 and of east are not mounted
at the boot, and west-2 boots on a snapshot of its data disk. Its note is the latest, and is on another disk, but one bit of it has flipped.
With --control no bit flips, and the shard waits. With --cleared the note is deleted instead, and with --emptied cut to nothing.
With --first-boot, west-2 first starts on the snapshot in the boot that made its note, and loses power just after it has replaced that.
With --port too, that start fails by itself, as its peer port is taken, so no timing is needed."""
from lib.folders import *


def ask(*words):
    with contextlib.suppress(OSError):
        return None if isinstance(reply := c.conn("west-3")(*words), Error) else reply


def start_briefly(path):
    def inode():
        return os.stat(path).st_ino if os.path.exists(path) else None
    was, taken = inode(), "--port" in sys.argv and socket.create_server(("127.0.0.1", c.port("west-2") + 1))
    c.start("west-2")
    while inode() == was:
        time.sleep(0.001)
    if taken:
        say("the start ends with", c.procs["west-2"].wait(20)), taken.close()
    time.sleep(0.003)
    c.kill("west-2"), c.reboot("west-2")


FIRST_BOOT = "--first-boot" in sys.argv
with site(shards=1) as c:
    KEY = "balance{west/u1}"
    c.conn("west-1").load([("SET", KEY, "old")])
    time.sleep(3)
    c.kill("west-3")
    for n in c.regions["eu"]:
        c.procs[n].send_signal(signal.SIGSTOP)
    time.sleep(10)
    c.procs["west-2"].send_signal(signal.SIGSTOP)
    image = c.new_disk("west-2", c.disk["west-2"])
    c.procs["west-2"].send_signal(signal.SIGCONT)
    time.sleep(2)
    c.conn("west-1").load([("SET", KEY, "new")])
    say("confirmed")
    six = c.regions["west"] + c.regions["east"]
    c.kill(*six), c.reboot(*(n for n in six if n != "west-2" or not FIRST_BOOT))

    sh = f"find {c.disk['west-2']} ! -type d -delete; cp -a {image}/. {c.disk['west-2']}"  # a disk's snapshot keeps the folders' inodes
    subprocess.run(sh, shell=True, check=True)
    own = {n: c.disk[n] for n in ["west-1", *c.regions["east"]]}
    c.disk.update({n: c.new_disk(n) for n in own})
    path = glob.glob(c.machine["west-2"] + "/cache/homestead/rosters/*")[0]
    if "--cleared" in sys.argv:
        os.remove(path)
    elif "--emptied" in sys.argv:
        os.truncate(path, 0)
    elif "--control" not in sys.argv:
        with open(path, "r+b") as note:
            saved = note.read()
            note.seek(at := saved.index(b"\n", saved.index(b"shard 0,")) + 1)  # the entry's second line
            note.write(bytes([saved[at] ^ 0x40]))
    if FIRST_BOOT:
        start_briefly(path)
    c.start(*six)
    for n in c.regions["eu"]:
        c.procs[n].send_signal(signal.SIGCONT)
    c.wait(lambda: ask("GET", KEY), 20)
    say("without the folders, the balance is", first := ask("GET", KEY))
    first or say(c.status("west-3")[1].split("\n\n")[2])

    c.kill(*own), c.disk.update(own), c.start(*own)
    say("with the folders back, healthy after", c.healthy("west-3", 30), "and the balance is", last := ask("GET", KEY))
    need(first != "old" and last != "old", "a confirmed write is gone")
