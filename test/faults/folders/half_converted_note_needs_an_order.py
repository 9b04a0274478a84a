"""Sound folders on their own machines must need no operator.

A cluster of v0.7.0 with 64 shards has caches with one free page, which is enough for that release. It is stopped and started with the new program, whose notes
do not fit, so the nodes step aside. The operator shuts the machines down, makes room, and boots them. With --control the caches have no free page at all.
With --cut there are 4 shards and no free page, and the power fails between the note's two writes in place (strace makes the first slow)."""
from lib.folders import *

CUT = "--cut" in sys.argv
note_of = lambda n: glob.glob(c.machine[n] + "/cache/homestead/rosters/*")[0]


def prepare(c):
    global new
    new, c.binary = c.binary, build(c.dir, "0afbe02d")
    for n in c.names():
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "none", f"{c.machine[n]}/cache"], check=True)


with site(prepare, shards=4 if CUT else 64, regions=("west", "east")) as c:
    c.conn("west-1").load(("SET", f"key{i}", 1) for i in range(300))
    time.sleep(2)
    c.stop(*c.names())
    for n in c.names():
        subprocess.run(f"cat /dev/zero >> {(other := c.machine[n] + '/cache/other')}", shell=True, stderr=subprocess.DEVNULL)
        os.truncate(other, os.path.getsize(other) - (0 if CUT or "--control" in sys.argv else 4096))
    c.binary = new
    if CUT:
        slow = lambda n: ["strace", "-Dfo", "/dev/null", "-P", note_of(n), "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_exit=6s"]
        c.within = lambda n, *command: Site.within(c, n, *slow(n), *command)
        c.start(*c.names())
        del c.within
        need(c.wait(lambda: all(os.path.getsize(note_of(n)) == 5 * 128 for n in c.names()), 30), "the trial is void: nothing was written in place")
    else:
        c.start(*c.names())
        need(c.wait(lambda: all("cannot note on the machine" in open(f"{c.dir}/{n}.log").read() for n in c.names()), 30), "the trial is void: the notes fit")
        time.sleep(2)
    c.kill(*c.names()), c.reboot(*c.names())
    for n in c.names():
        note = open(note_of(n), "rb").read()
        say(n, "has a note of", len(note), "bytes, with", note.count(0), "zeros")
        os.remove(c.machine[n] + "/cache/other")
    c.start(*c.names())
    say("healthy after", healthy := c.healthy("west-1", 45), "\n" + c.status()[1][:1500])
    need(healthy, "sound folders wait for declare-lost")
