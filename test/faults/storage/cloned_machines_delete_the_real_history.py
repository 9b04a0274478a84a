"""Whole machines of a cluster with a history bucket are cloned, with their notes, and boot on a network of their own.
The clones serve without an order. They must delete none of the real cluster's objects, whether that runs or has stopped (--stopped).

With --control the clones are not started."""
from lib.folders import *


class Machines(Site):
    """A disk is an image, so that its clone has the same inodes."""
    network = []

    def new_disk(self, name, copy_of=None):
        path = super().new_disk(name)
        made = f"cp --sparse=always {copy_of}.img {path}.img" if copy_of else f"truncate -s 2G {path}.img; mkfs.ext4 -q {path}.img"
        subprocess.run(f"set -e; {made}; mount -o loop,discard {path}.img {path}; rm -rf {path}/lost+found", shell=True, check=True)
        return path

    def within(self, n, *command):
        if "history_bucket" not in (text := open(self.config(n)).read()):
            open(self.config(n), "w").write(f'history_bucket = "{folder_bucket(f"{self.dir}/bucket")}"\n{text}')
        return self.network + super().within(n, *command)


def write_orders(first, count):
    noise = lambda: os.urandom(20_000).decode(errors="surrogateescape")
    c.conn("west-1").load((("SET", f"order:{{west/u{i % 100}}}:{i}", noise()) for i in range(first, first + count)), batch=50)


def objects():
    return set(glob.glob(f"{c.dir}/bucket/*/*/*/*/*"))


with site(lambda c: setattr(c, "__class__", Machines), regions=("west", "east"), shards=1) as c:
    write_orders(0, 100)
    time.sleep(11)
    c.stop(*c.names())
    clones = Machines(c.binary, c.dir, regions=("west", "east"))
    clones.serial = c.serial
    for n in c.names():
        subprocess.run(["sync", "-f", c.disk[n]], check=True)
        clones.machine[n], clones.disk[n] = clones.new_machine(n), clones.new_disk(n, c.disk[n])
        shutil.copytree(f"{c.machine[n]}/cache", f"{clones.machine[n]}/cache", dirs_exist_ok=True)
    c.start(*c.names())
    need(c.healthy("west-1", 60), "the trial is void: the cluster did not restart")
    write_orders(100, 2500)
    need(c.wait(lambda: len(objects()) >= 12, 90), "the trial is void: nothing reached the bucket")
    time.sleep(11)
    if "--stopped" in sys.argv:
        c.stop(*c.names())
    before = objects()
    network = subprocess.Popen(["unshare", "-n", "sh", "-c", "ip link set lo up; echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    network.stdout.readline()
    clones.network = ["nsenter", "-n", "-t", str(network.pid)]
    try:
        if "--control" not in sys.argv:
            clones.start(*c.names())
            ask = lambda *words: subprocess.run([*clones.network, *words], capture_output=True, text=True).stdout
            served = lambda: ask("redis-cli", "-p", str(c.port("west-1")), "EXISTS", "order:{west/u1}:1") == "1\n"
            need(c.wait(served, 60), "the trial is void: the clones do not serve")
        c.wait(lambda: before - objects(), 50)
    finally:
        clones.close()
    need(not (gone := before - objects()), f"the clones have deleted {len(gone)} of the real cluster's {len(before)} objects")
