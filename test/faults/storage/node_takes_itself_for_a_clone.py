"""A node with a history bucket boots once without its volume, and is rebuilt. It reboots on its own folder, and its process
is restarted two seconds later. Nothing was cloned, so it must take over its earlier claim, and go on deleting what it
does not need. With --control that last restart is left out."""
from lib.folders import *


class Machines(Site):
    def within(self, n, *command):
        if "history_bucket" not in (text := open(self.config(n)).read()):
            open(self.config(n), "w").write(f'history_bucket = "{folder_bucket(f"{self.dir}/bucket")}"\n{text}')
        return super().within(n, *command)


def claims():
    return set(glob.glob(f"{c.dir}/bucket/*/*/west/west-1.claim-*"))


def boot_on(disk):
    c.stop("west-1")
    c.reboot("west-1")
    c.disk["west-1"] = disk
    c.start("west-1")


with site(lambda c: setattr(c, "__class__", Machines), regions=("west", "east"), shards=1) as c:
    c.conn("west-1").load((("SET", f"order{i}", noise(2000)) for i in range(300)), batch=50)
    need(c.wait(claims, 30), "the trial is void: no claim")
    first, own = claims(), c.disk["west-1"]
    boot_on(c.new_disk("west-1"))
    need(c.wait(lambda: claims() - first, 40), "the trial is void: no second claim")
    time.sleep(1)
    boot_on(own)
    time.sleep(2)
    say("ready after", c.ready("west-1"))
    if "--control" not in sys.argv:
        c.stop("west-1")
        c.start("west-1")
    if not c.wait(lambda: len(claims()) == 1, 80):
        print(c.status()[1])
        os.system(f"grep 'a copy of this node' {c.dir}/west-1.log")
        sys.exit("80 s later, the node still takes its own earlier boot for a clone, and so deletes nothing in the bucket")
