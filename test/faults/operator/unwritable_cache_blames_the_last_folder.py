"""Two nodes in each of two regions have their disks replaced, one at a time, and start while their cache cannot be written. Each must stay out, with
status naming its cache, and catch up once that is mended, with no restart. The power then fails. Every node is on the folder that it last served from,
so no order may be needed.  --control: the cache is writable."""
from lib.folders import *

NODES = "west-1", "east-1", "west-2", "east-2"


def mount(c, n, options, within=()):
    subprocess.run([*within, "mount", *options.split(), f"{c.machine[n]}/cache"], check=True)


def prepare(c):
    for n in NODES:
        c.machine[n], c.disk[n] = c.new_machine(n), c.new_disk(n)
        mount(c, n, "-t tmpfs none")


with site(prepare, shards=2) as c:
    for i, n in enumerate(NODES):
        c.stop(n)
        c.disk[n] = c.new_disk(n)
        mount(c, n, "-o remount," + ("rw" if "--control" in sys.argv else "ro"))
        c.start(n)
        if "--control" not in sys.argv:
            need(c.wait(lambda n=n: f"Let {n} write to the cache" in c.status("eu-1")[1], 30), "status does not name the cache\n" + c.status("eu-1")[1])
            need(not c.healthy("eu-1", 3), f"{n} has caught up without a note")
        c.conn("eu-1").load(("SET", f"key{k}", i) for k in range(100))
        mount(c, n, "-o remount,rw"), mount(c, n, "-o remount,rw", within=("nsenter", "-m", "-t", str(c.procs[n].pid)))
        need(c.ready(n) and c.healthy("eu-1"), f"{n} did not catch up")
    c.kill(*c.names()), c.reboot(*c.names()), c.start(*c.names())
    need(c.healthy("eu-1", 25), "the cluster waits for the folders that it is on\n" + c.status("eu-1")[1][:900])
    need(set(c.conn("west-1").pipeline([("GET", f"key{k}") for k in range(100)])) == {str(len(NODES) - 1)}, "writes are lost")
    say("nobody was needed")
