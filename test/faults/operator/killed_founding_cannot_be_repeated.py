"""`homestead found` says that the order "is safe to repeat", and promises.md, rule 4, lets only missing folders need an operator.

All processes of a new cluster are killed as its first cells recover, and are started again on the same folders and machines. Repeating `found`
must finish the founding. It tries six clusters of two regions, or with --three of three. With --reboot the power fails instead.
With --control the kill comes after the founding."""
from lib.folders import *

isolate("-m", "-n")
for _ in range(6):
    scratch = tempfile.mkdtemp()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "none", scratch], check=True)
    c = Site(build(scratch), scratch, shards=8, regions=("west", "east", "eu")[:2 + ("--three" in sys.argv)])
    try:
        c.init(), c.start(*c.names()), time.sleep(4)
        order = subprocess.Popen([c.binary, "found", "--addr", c.addr("west-2")], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while order.poll() is None and ("--control" in sys.argv or not any("the cell has recovered" in open(f"{scratch}/{n}.log").read() for n in c.names())):
            time.sleep(0.001)
        c.kill(*c.names())
        if "--reboot" in sys.argv:
            c.reboot(*c.names())
        c.start(*c.names()), order.wait()
        say("founded after", founded := c.wait(lambda: c.run("west-2", "found")[0] == 0, 30))
        need(founded and c.healthy("west-1"), "the founding never ends:\n" + c.status()[1])
    finally:
        c.close()
        subprocess.run(["umount", "-l", scratch]), os.rmdir(scratch)
