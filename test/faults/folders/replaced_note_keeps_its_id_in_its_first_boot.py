"""While a missing folder holds a confirmed write, the shard serves that write or waits.

As folders/flipped_bit_in_a_note_lets_a_snapshot_pass.py, but west-2's machine is still in the boot in which its note was made. Its node starts once on the snapshot,
with the damaged note (--cleared: with none), and the power fails $UP seconds after it has replaced the note.
With --port that start fails by itself instead, as the node's peer port is taken, so no timing is needed.
With --control no bit flips. With --rebooted the note was made in an earlier boot. In both the shard waits."""
from lib.folders import *


def ask(*words):
    with contextlib.suppress(OSError):
        return None if isinstance(reply := c.conn("west-3")(*words), Error) else reply


with site(shards=1) as c:
    if "--rebooted" in sys.argv:
        c.stop("west-2"), c.reboot("west-2"), c.start("west-2")
        need(c.healthy("west-1", 60), "the trial is void")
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
    c.kill(*six), c.reboot(*(n for n in six if n != "west-2"))

    sh = f"find {c.disk['west-2']} ! -type d -delete; cp -a {image}/. {c.disk['west-2']}"  # a disk's snapshot keeps the folders' inodes
    subprocess.run(sh, shell=True, check=True)
    own = {n: c.disk[n] for n in ["west-1", *c.regions["east"]]}
    c.disk.update({n: c.new_disk(n) for n in own})
    path = glob.glob(c.machine["west-2"] + "/cache/homestead/rosters/*")[0]
    say("the note begins with", open(path).readline().strip())
    if "--cleared" in sys.argv:
        os.remove(path)
    elif "--control" not in sys.argv:
        with open(glob.glob(c.machine["west-2"] + "/cache/homestead/rosters/*")[0], "r+b") as note:
            saved = note.read()
            note.seek(at := saved.index(b"\n", saved.index(b"shard 0,")) + 1)  # the entry's second line
            note.write(bytes([saved[at] ^ 0x40]))
    inode = lambda path: os.stat(path).st_ino if os.path.exists(path) else None
    was = inode(path)
    if "--port" in sys.argv:
        taken = socket.create_server(("127.0.0.1", c.port("west-2") + 1))
    c.start("west-2")  # in the same boot
    while inode(path) == was:
        time.sleep(0.001)
    if "--port" in sys.argv:
        say("the start ends with", c.procs["west-2"].wait(20), open(f"{c.dir}/west-2.log").readlines()[-1].strip()), taken.close()
    time.sleep(float(os.environ.get("UP", 0.003)))
    c.kill("west-2"), c.reboot("west-2")
    say("the note begins with", open(path).readline().strip())
    c.start(*six)
    for n in c.regions["eu"]:
        c.procs[n].send_signal(signal.SIGCONT)
    c.wait(lambda: ask("GET", KEY), 20)
    say("without the folders, the balance is", first := ask("GET", KEY))
    first or say(c.status("west-3")[1].split("\n\n")[2])

    c.kill(*own), c.disk.update(own), c.start(*own)
    say("with the folders back, healthy after", c.healthy("west-3", 30), "and the balance is", last := ask("GET", KEY))
    need(first != "old" and last != "old", "a confirmed write is gone")
