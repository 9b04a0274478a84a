"""The folders of a cluster with a history bucket are copied by hand to spare hosts, and started there with the order that status asks for.
The copy's status must not tell the operator to delete objects that the real cluster uses. With --control the copy is made by `restore-folders`."""
from lib.real import *
import glob

CONTROL = "--control" in sys.argv


class WithBucket(Real):
    """Each cluster has a cache and a shared memory of its own, as other hosts would."""

    def start(self, *names):
        for n in names:
            path = f"{self.dir}/homestead-config/{n}/homestead.toml"
            if "history_bucket" not in (text := open(path).read()):
                open(path, "w").write(f'history_bucket = "{folder_bucket(f"{scratch}/bucket-{n[:-2]}")}"\n{text}')
            os.makedirs(shm := f"{self.dir}/shm/{n}", exist_ok=True)
            self.procs[n] = subprocess.Popen(["unshare", "-m", "sh", "-c", f"mount --bind {shm} /dev/shm; exec {self.binary} node --config {path}"],
                                             stderr=open(f"{self.dir}/{n}.log", "a"),
                                             env={**os.environ, "GOMAXPROCS": "2", "XDG_CACHE_HOME": f"{self.dir}/cache/{n}"})

    def close(self):
        for process in self.procs.values():
            process.kill()
            process.wait()


def noise(size):
    return os.urandom(size).decode(errors="surrogateescape")


def write_orders(first, count):
    orders = {f"order:{{west/u{i % 100}}}:{i}": noise(20_000) for i in range(first, first + count)}
    c.conn("west-1").load((("SET", *pair) for pair in orders.items()), batch=50)


def objects():
    return set(glob.glob(f"{scratch}/bucket-*/*/*/*/*/*"))


def stubs(name):
    return len(glob.glob(f"{c.data(name)}/store/*/*.remote"))


def damaged():
    return [n for n in c.names() if "is missing from the bucket" in open(f"{c.dir}/{n}.log").read()]


signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
scratch = tempfile.mkdtemp()
c = WithBucket(build(scratch), f"{scratch}/real", shards=1)
spare = WithBucket(c.binary, f"{scratch}/spare", port=15200, shards=1)
try:
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1"), "the cluster did not start")
    write_orders(0, 100)
    c.stop(*c.names())
    shutil.copytree(f"{c.dir}/data", f"{spare.dir}/{'backup' if CONTROL else 'data'}")
    shutil.copytree(f"{c.dir}/homestead-config", f"{spare.dir}/homestead-config")
    c.start(*c.names())
    need(c.healthy("west-1", 60), "the cluster did not restart")
    write_orders(100, 2500)
    need(c.wait(lambda: all(sorted(map(stubs, names))[1] >= 3 for names in c.regions.values()), 90), "the trial is void: nothing reached the bucket")
    before = objects()

    with open(f"{spare.dir}/homestead-config/token.key", "w") as f:
        f.write(os.urandom(32).hex())
    spare.init()
    if CONTROL:
        failed, said = spare.restore_folders(f"{spare.dir}/backup", *spare.names())
        need(not failed, said)
    spare.start(*spare.names())
    print("the copy serves" if spare.confirm_move("west-1", 60) else "the copy does not serve")
    spare.wait(lambda: "given-up-objects" in spare.run("west-1", "status")[1], 25)
    time.sleep(6)
    print(status := spare.run("west-1", "status")[1])
    listed = {f"{scratch}/bucket-{n[:-2]}/{line.strip()}" for n in spare.names() for path in glob.glob(f"{spare.data(n)}/given-up-objects") for line in open(path)}
    print(f"it lists {len(listed & before)} of the real cluster's {len(before)} objects")
    need(not (listed & before and "Delete what" in status), "status advises deleting the real cluster's history")
finally:
    spare.close()
    c.close()
    shutil.rmtree(scratch, ignore_errors=True)
